"""Replies that nobody waits for, though the caller's answers follow them closely."""

from builder import Scene, call, work


def repeat_in_queue(s: Scene) -> None:
    """a waits for b: its second call to b takes the worker that a's other callee needs, and always first."""
    s.client(call("a"), rate=10)
    s.service("a", "1", call("b", wait=False, count=2, reuse=1), work(8, 0.05), call("q", reuse=1))
    s.service("b", "2", call("q", reuse=1))
    s.service("q", "3", work(3, 0.05), workers=1)


def handshake_on_coarse_clock(s: Scene) -> None:
    """a waits for b: a's next turn seems to come before b's reply, and after an unrelated request."""
    s.host("1", timestamp_resolution_us=100)
    s.client(call("a/out", wait=False, reuse=1), work(0.8, 0.2), call("a/other", reuse=1), rate=50)
    s.service("a", "1", endpoints={"out": [call("b", wait=False)], "other": [work(1.5, 0.2)]})
    s.service("b", "2", work(1, 0.2), handshake_turns=1)


def reply_with_answer(s: Scene) -> None:
    """a waits for b: b's reply comes just as a answers, so an error in timing a hold looks like a delay."""
    s.client(call("a", reuse=1), rate=50)
    s.service("a", "1", call("b", wait=False, reuse=1), work(1.25, 0), instant=True)
    s.service("b", "2", work(1, 0), instant=True)

"""Scenes against the measured steps and the holds on replies. In each, a depends on d is false."""

from builder import REPLY, Scene, batch, call, to, together, work


def _leaf(s: Scene, name: str, on: str, median_ms: float = 0.2, sigma: float = 0.05) -> None:
    s.service(name, on, work(median_ms, sigma), instant=True)


def queue_below(s: Scene) -> None:
    """a waits for x, and x's other users wait for d. But a loses its time at x's disk, behind a's job."""
    s.client(call("a"), rate=10)
    s.client(call("x/admin"), rate=20)
    _leaf(s, "d", "1")
    s.service("disk", "2", work(3, 0.05), instant=True, workers=1)
    s.service("job", "3", call("d"), call("disk"), instant=True)
    s.service("x", "4", endpoints={"main": [call("disk")], "admin": [call("d")]}, instant=True)
    s.service("a", "5", call("job", wait=False), work(3.5, 0.05), call("x"), instant=True)


def busy_admin(s: Scene) -> None:
    """As in one-thread, but y's own edge to d is soon proved."""
    s.client(call("y/admin"), rate=20)
    s.client(together(to("g"), to("h")), rate=10)
    _leaf(s, "d", "1")
    s.service("g", "2", call("d"), call("a/render"), instant=True)
    s.service("h", "3", work(4, 0.05), call("a"), instant=True)
    s.service("y", "4", endpoints={"main": [work(0.2, 0.05)], "admin": [call("d")]}, instant=True)
    endpoints = {"main": [call("y", reuse=1)], "render": [work(3.5, 0.05)]}
    s.service("a", "5", endpoints=endpoints, instant=True, workers=1)


def vouched_lookups(s: Scene) -> None:
    """As in three-lookups, but x's own edge to d is soon proved."""
    s.client(call("x/admin"), rate=20)
    s.client(work(46.3, 0), call("d", count=3), call("a"), users=1)
    _leaf(s, "d", "1")
    s.service("x", "2", endpoints={"main": [batch(10)], "admin": [call("d")]}, instant=True)
    s.service("a", "3", call("x"), instant=True)


def log_in_step(s: Scene) -> None:
    """A log's reply always comes just before the next call, as if it set that off."""
    s.client(call("a"), rate=15)
    _leaf(s, "d", "1")
    _leaf(s, "db", "2", 8, 0.7)
    s.service("a", "3", call("d", wait=False), work(1, 0.02), call("db"), instant=True)


def deep_log_in_step(s: Scene) -> None:
    """The same one step down, through a callee that a also waits for."""
    s.client(call("a"), rate=15)
    _leaf(s, "d", "1")
    s.service("x", "2", endpoints={"main": [work(4, 0.7)], "log": [call("d")]}, instant=True)
    s.service("a", "3", call("x", count=3), call("x/log", wait=False), work(1.6, 0.02), instant=True)


def shared_commit(s: Scene) -> None:
    """One commit releases a's write and its log, so the log's reply is always just before the answer."""
    s.client(call("a"), rate=15)
    s.service("x", "1", batch(40), instant=True)
    s.service("d", "2", call("x"), instant=True)
    both = together(to("d", wait=False, count=2), to("x", count=2))
    s.service("a", "3", both, work(0.8, 0.05), instant=True)


def job_at_commit(s: Scene) -> None:
    """A job in a's process calls d and then the commit, which releases a's own write too."""
    s.client(call("a"), rate=15)
    s.client(call("d"), call("x"), rate=15, on="3", process="app")
    _leaf(s, "d", "1")
    s.service("x", "2", batch(40), instant=True)
    s.service("a", "3", call("x"), work(0.3, 0.1), instant=True, process="app")


def chain_after_reply(s: Scene) -> None:
    """The work after one reply begins as the next request does, and ends at the same commit."""
    s.client(call("a", reuse=1), users=1)
    _leaf(s, "d", "1")
    s.service("x", "2", batch(30), instant=True)
    steps = [work(0.4, 0.3), call("x"), work(0.3, 0.1), REPLY, work(0.5, 0.3), call("d"), call("x")]
    s.service("a", "3", *steps, instant=True)


def chain_beside_work(s: Scene) -> None:
    """The work after one reply makes two calls, which end just before the next answer."""
    s.client(call("a", reuse=1), users=1)
    s.client(call("a/read"), rate=10)
    _leaf(s, "d", "1")
    _leaf(s, "x", "2", 18, 0.005)
    main = [work(20, 0.005), REPLY, work(0.5, 0.05), call("d"), call("x")]
    s.service("a", "3", endpoints={"main": main, "read": [call("x")]}, instant=True)


def moved_into_request(s: Scene) -> None:
    """A hold moves the second call after one reply into the loop's next, longer request."""
    pause = [work(1.77, 0.2), call("e"), work(0.91, 0.2)]
    s.client(call("a/long"), *pause, call("a", count=2), work(5.06, 0.2), users=1)
    s.host("1", timestamp_resolution_us=1000)
    s.service("d", "1", work(0.06, 0.2), handshake_turns=1)
    s.service("e", "1", work(2.79, 0.2))
    main = [work(0.28, 0.2), REPLY, work(1.65, 0.2), call("d", count=2)]
    s.service("a", "1", endpoints={"main": main, "long": [work(8.26, 0.2)]}, multiplex=True)


def chain_before_call(s: Scene) -> None:
    """The work after one reply makes two calls, which end just before the next request's own slow call."""
    s.client(call("a", reuse=1), users=1)
    s.client(call("a/read"), rate=40)
    _leaf(s, "d", "1")
    s.service("x", "2", endpoints={"main": [work(5, 0.005)], "read": [work(0.1)]}, instant=True)
    _leaf(s, "db", "4", 150, 0.3)
    main = [work(7.2, 0.005), call("db"), REPLY, work(0.5, 0.05), call("d"), call("x")]
    s.service("a", "3", endpoints={"main": main, "read": [call("x/read")]}, instant=True)

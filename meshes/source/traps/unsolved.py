"""Scenes that do fool the engine. journal/fooling-the-new-engine.md says why."""

from builder import Scene, call, work


def job_ahead_in_queue(s: Scene) -> None:
    """a waits for b: a job in its process does. It sets off a's request, and gets to q's worker first."""
    poke = call("x", wait=False, reuse=1)
    s.client(poke, work(2, 0.05), call("b", reuse=1), call("q", reuse=1), on="1", process="a", rate=10)
    s.service("x", "3", call("a", reuse=1))
    s.service("a", "1", work(5.4, 0.05), call("q", reuse=1))
    s.service("b", "2")
    s.service("q", "2", work(4, 0.05), workers=1)

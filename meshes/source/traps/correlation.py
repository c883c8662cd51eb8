"""Correlation with no influence."""

from builder import Scene, call, to, together, work


def lockstep(s: Scene) -> None:
    """a calls c, or n calls b: the two neighbours are always called together."""
    s.client(together(to("a"), to("n")))
    s.service("a", "1", call("b"))
    s.service("n", "1", call("c"))
    s.service("b", "2")
    s.service("c", "2")


def cron_lockstep(s: Scene) -> None:
    """a calls b: a cron job calls b a moment after each of a's requests."""
    s.client(call("a"), arrivals="periodic")
    s.client(call("b"), on="1", arrivals="periodic", phase_ms=1)
    s.service("a", "1", work(3))
    s.service("b", "2")


def parallel(s: Scene) -> None:
    """a precedes b: it always answers first, but nothing waits for it."""
    s.client(call("p"))
    s.service("p", "1", call("a", wait=False), work(2, 0), call("b"))
    s.service("a", "2", work(1, 0))
    s.service("b", "2")


def closed_loop(s: Scene) -> None:
    """a calls or reaches b: users on its host call the two in turn, for ever."""
    s.client(call("a"), call("b"), on="1", users=1)
    s.service("a", "1", work(8))
    s.service("b", "2", work(8))


def closed_neighbour(s: Scene) -> None:
    """a calls b, or b reaches a: every hold shifts all later runs of the loop."""
    s.client(call("a"), call("n"), work(10, 0), users=2)
    s.service("a", "1", work(10, 0))
    s.service("n", "1", call("b"))
    s.service("b", "2")


def closed_unwaited(s: Scene) -> None:
    """a precedes b: the loop waits for b only."""
    s.client(together(to("a", wait=False), to("b")), users=1)
    s.service("a", "1", work(15, 0))
    s.service("b", "1", work(16, 0))


def repeats(s: Scene) -> None:
    """a calls or reaches b: it precedes the next repeat, in which its caller calls b."""
    s.client(call("p", count=4), rate=10)
    s.service("p", "1", call("b"), call("a"))
    s.service("a", "1")
    s.service("b", "2")

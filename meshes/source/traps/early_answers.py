"""Requests that end before their work does."""

from builder import REPLY, Scene, call, work


def not_waited(s: Scene) -> None:
    """a calls b, or b precedes c: a's request is over before its neighbour calls b."""
    s.client(call("a"), work(4, 0), call("c"))
    s.service("a", "1", call("n", wait=False))
    s.service("n", "1", work(2, 0), call("b"))
    s.service("b", "2")
    s.service("c", "2")


def after_reply(s: Scene) -> None:
    """a calls b: its neighbour has answered before it does so, inside a's request."""
    s.client(call("a"))
    s.service("a", "1", call("n"), work(10))
    s.service("n", "1", REPLY, work(3), call("b"))
    s.service("b", "2")


def early_reply(s: Scene) -> None:
    """a calls or reaches b: a works on after its reply, while its caller calls b."""
    s.client(call("a"), call("b"), on="1")
    s.service("a", "1", REPLY, work(5), call("c"))
    s.service("b", "2")
    s.service("c", "2")


def caller_replied(s: Scene) -> None:
    """a calls b: the neighbour that calls both has no open request by then."""
    s.client(call("p"))
    s.service("p", "1", REPLY, work(5), call("a"), call("b"))
    s.service("a", "1")
    s.service("b", "2")

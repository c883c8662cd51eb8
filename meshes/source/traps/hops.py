"""Following a request from hop to hop."""

from builder import REPLY, Scene, batch, call, to, together, work


def batch_release(s: Scene) -> None:
    """a calls b: c answers a and its neighbour at one tick, and the neighbour goes on to b."""
    s.client(call("a"))
    s.client(call("n"), rate=100)
    s.service("a", "1", call("c"), work(2))
    s.service("n", "1", call("c"), call("b"))
    s.service("c", "2", batch(20))
    s.service("b", "2")


def callers_group(s: Scene) -> None:
    """a calls b: its caller on the same host calls the two together, just before a's own first call."""
    s.client(call("n"))
    s.service("n", "1", together(to("a"), to("b")))
    s.service("a", "1", call("c", count=3))
    s.service("b", "2")
    s.service("c", "2")


def lockstep_groups(s: Scene) -> None:
    """a calls b: a neighbour that is called with it over a pool calls b together with their common callee."""
    s.client(together(to("a"), to("n", reuse=1)))
    s.service("a", "1", call("c"))
    s.service("n", "1", together(to("b"), to("c")))
    s.service("b", "2")
    s.service("c", "2")


def pooled_in_burst(s: Scene) -> None:
    """a calls b: a pooled neighbour's call falls in the middle of a's burst of calls."""
    s.client(call("a"))
    s.service("a", "1", together(to("n", reuse=1), *(to(name) for name in "cdefgh")))
    s.service("n", "1", endpoints={"main": [call("b")]})
    for name in "bcdefg":
        s.service(name, "2")
    s.service("h", "2", work(5))


def batch_lockstep(s: Scene) -> None:
    """a calls b: as in batch_release, and the two requests always arrive together."""
    s.client(together(to("a"), to("n")))
    s.service("a", "1", call("c"), work(2))
    s.service("n", "1", call("c"), call("b"))
    s.service("c", "2", batch(10))
    s.service("b", "2")


def batch_neighbour(s: Scene) -> None:
    """a calls b: the neighbour's tick hides which request led to b."""
    s.client(call("a"))
    s.service("a", "1", call("n"))
    s.service("n", "1", batch(6), call("b"))
    s.service("b", "2")


def borrowed_hop(s: Scene) -> None:
    """a calls b: a calls c, whose reply leads to b, but only for the neighbour that a calls too."""
    s.client(call("a"))
    s.service("a", "1", together(to("c"), to("n")))
    s.service("n", "1", call("c"), call("b"))
    s.service("c", "2", work(15, 0.6))
    s.service("b", "2")


def hop_then_pooled(s: Scene) -> None:
    """a calls b: after c's slow reply, it enters a neighbour over an open connection."""
    s.client(call("a"))
    s.service("a", "1", call("c"), call("n", reuse=1))
    s.service("n", "1", call("b"))
    s.service("c", "2", work(15, 0.6))
    s.service("b", "2")


def hop_then_caller(s: Scene) -> None:
    """a calls b: c's slow reply ends a's request, and a's caller goes on to b."""
    s.client(call("a"), call("b"), on="1")
    s.service("a", "1", call("c"))
    s.service("c", "2", work(15, 0.6))
    s.service("b", "2")


def hop_handed_over(s: Scene) -> None:
    """a calls b: the neighbour that a starts calls c and then b, when a's own call to c is out too."""
    s.client(call("a"))
    s.service("a", "1", call("n", wait=False), work(5, 0), call("c"), work(5))
    s.service("n", "1", REPLY, work(5, 0), call("c"), call("b"))
    s.service("c", "2", work(15, 0.6))
    s.service("b", "2")


def hop_returns(s: Scene) -> None:
    """a calls b: its callee calls back into a's host just before it answers."""
    s.client(call("a"))
    s.service("a", "1", call("c"), work(3))
    s.service("c", "2", work(15, 0.6), call("n", wait=False))
    s.service("n", "1", call("b"))
    s.service("b", "2")


def hop_in_queue(s: Scene) -> None:
    """a calls b: c's one worker answers the neighbour right after a, and the neighbour calls b."""
    s.client(call("a", wait=False), work(1, 0), call("n"))
    s.service("a", "1", call("c/slow"), work(5))
    s.service("n", "1", call("c/quick"), call("b"))
    s.service("c", "2", endpoints={"slow": [work(8, 0.5)], "quick": []}, workers=1)
    s.service("b", "2")


def hop_on_host(s: Scene) -> None:
    """c calls b, or a calls d: a's first callee is on its host, and calls d as it answers."""
    s.client(call("a"))
    s.service("a", "1", call("c"), call("b"))
    s.service("c", "1", work(10, 0.6), REPLY, call("d"))
    s.service("b", "2")
    s.service("d", "2")


def long_lag(s: Scene) -> None:
    """a calls b: the neighbour does, seconds later and in another span."""
    s.client(call("a"), rate=20)
    s.service("a", "1", call("n", wait=False), work(1500, 0), call("c"))
    s.service("n", "1", REPLY, work(6500, 0), call("b"))
    s.service("b", "2")
    s.service("c", "2")


def far_caller(s: Scene) -> None:
    """a calls b, or b precedes a: a round trip between sites separates the records of one connection."""
    s.host("2", site="west")
    s.client(call("p"))
    s.service("p", "1", call("x"), call("b"))
    s.service("x", "2", call("a"))
    s.service("a", "1")
    s.service("b", "2")

"""Calls that fall in among a service's own, or end when it goes on."""

from builder import Json, Scene, batch, call, to, together, work

STEADY_MS = (0.01, 0.04, 0.08, 0.12)


def _on_two_sites(s: Scene, step: Json) -> None:
    """a's other instance has no neighbours, and so proves its own calls."""
    s.host("3", site="west")
    s.client(call("a"))
    s.client(call("a"), on="3")
    s.service("a", "13", step)


def lockstep_in_line(s: Scene) -> None:
    """a calls some b: neighbours are called with it, and work just as long."""
    neighbours = [f"n{i}" for i in range(len(STEADY_MS))]
    s.client(together(to("a"), *(to(name, reuse=1) for name in neighbours)))
    s.service("a", "1", work(0.3, 0), together(to("c"), to("d")), instant=True)
    for i, extra_ms in enumerate(STEADY_MS):
        s.service(f"n{i}", "1", work(0.45 + extra_ms, 0), call(f"b{i}"), instant=True)
        s.service(f"b{i}", "2")
    s.service("c", "2")
    s.service("d", "2")


def pooled_in_line(s: Scene) -> None:
    """a calls some b: its pooled neighbours do, so promptly that the calls land in its burst."""
    calls = [to("m", reuse=1), to("c"), to("n", reuse=1), to("d"), to("o", reuse=1)]
    _on_two_sites(s, together(*calls))
    s.service("m", "1", work(0.05, 0), call("b0"), instant=True)
    s.service("n", "1", call("b1"), instant=True)
    s.service("o", "1", call("b2"), instant=True)
    for name in ("b0", "b1", "b2", "c", "d"):
        s.service(name, "2")


def strangers_burst(s: Scene) -> None:
    """a calls b: an unseen, busy neighbour calls it just after d, which a calls too."""
    s.client(call("a"))
    s.client(call("n", reuse=1), rate=400)
    s.service("a", "1", together(to("c"), to("d", probability=0.2)))
    s.service("n", "1", together(to("d"), to("b")))
    for name in "bcd":
        s.service(name, "2")


def strangers_lead(s: Scene) -> None:
    """a calls b: as in strangers-burst, but the neighbour's calls to d are taken for a's only call."""
    s.client(call("a"))
    s.client(call("n", reuse=1), rate=150)
    s.service("a", "1", call("d", probability=0.5, wait=False), work(20))
    s.service("n", "1", together(to("d"), to("b")))
    for name in "bd":
        s.service(name, "2")


def neighbours_burst(s: Scene) -> None:
    """a calls b: the neighbour that it calls first does, just after d, and while a is still calling."""
    _on_two_sites(s, together(to("n", reuse=1, probability=0.2), to("c"), to("e"), to("d", probability=0.6)))
    s.service("n", "1", work(0.04), together(to("d"), to("b"), to("e")), instant=True)
    for name in "bcde":
        s.service(name, "2")


def lockstep_between(s: Scene) -> None:
    """a calls b: its neighbour does, and the slow reply comes about when a has done its own work."""
    s.client(together(to("a"), to("n", reuse=1)))
    s.service("a", "1", work(6, 0.1), call("c"))
    s.service("n", "1", call("b"))
    s.service("b", "2", work(5, 0.1))
    s.service("c", "2")


def lockstep_batch_between(s: Scene) -> None:
    """a calls b: its neighbour does, and b's batch also releases what a is waiting for."""
    s.client(together(to("a"), to("n")))
    s.service("a", "1", call("z"), call("c"))
    s.service("n", "1", call("b"))
    s.service("z", "3", call("b"))
    s.service("b", "2", batch(20))
    s.service("c", "2")


def caller_after_quick_call(s: Scene) -> None:
    """a calls b: its caller does, so soon after a's own last call that the two seem to be made together."""
    s.client(call("a"), call("b"), on="1", rate=10)
    s.service("a", "1", work(8), call("c"))
    s.service("c", "2", instant=True)
    s.service("b", "2")

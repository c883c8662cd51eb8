"""Little time, and many requests at once."""

from builder import Scene, call, to, together, work


def instant_neighbour(s: Scene) -> None:
    """a calls b: its neighbour does, with no work in between."""
    s.client(call("a"))
    s.service("a", "1", call("n"), instant=True)
    s.service("n", "1", call("b"), instant=True)
    s.service("b", "2", instant=True)


def many_doors(s: Scene) -> None:
    """a calls b: each of four busy neighbours carries a small part of the calls."""
    neighbours = [f"n{i}" for i in range(4)]
    s.client(call("a"))
    s.service("a", "1", together(*(to(f"{name}/inner", probability=0.2) for name in neighbours)))
    for name in neighbours:
        s.client(call(f"{name}/plain"), rate=200)
        s.service(name, "1", endpoints={"plain": [], "inner": [call("b")]})
    s.service("b", "2")


def twin_requests(s: Scene) -> None:
    """a precedes b: as in parallel, and eight requests at once could each own any reply."""
    s.client(together(*[to("p")] * 8), rate=10)
    s.service("p", "1", call("a", wait=False), work(2, 0), call("b"))
    s.service("a", "2", work(1, 0))
    s.service("b", "2")


def hold_apart(s: Scene) -> None:
    """a calls b: a cron job calls b just where a call would be, both with and without a hold."""
    s.client(call("a"), arrivals="periodic")
    for phase_ms in (0.9, 4.9):
        s.client(call("b"), on="1", arrivals="periodic", phase_ms=phase_ms)
    s.service("a", "1", work(3))
    s.service("b", "2")


def turns_pooled(s: Scene) -> None:
    """a calls b: the door to the neighbour that does stops leaving records."""
    s.client(call("a"), rate=200)
    s.service("a", "1", call("n", until_s=200), call("n", reuse=1, from_s=200))
    s.service("n", "1", call("b"))
    s.service("b", "2")

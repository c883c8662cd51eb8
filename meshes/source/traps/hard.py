"""Traps aimed at the engine's own reasoning: long pooled paths, coarse clocks and lone workers."""

from builder import REPLY, Scene, call, crowd, to, together, work


def pooled_three_hops(s: Scene) -> None:
    """a calls b: the mark returns over three open connections, as quickly as two usually take."""
    s.client(call("a"))
    s.service("a", "1", call("x", reuse=1))
    s.service("x", "2", call("y", reuse=1), instant=True)
    s.service("y", "3", call("n", reuse=1), instant=True)
    s.service("n", "1", call("b"), instant=True)
    s.service("b", "4")


def pooled_four_hops(s: Scene) -> None:
    """a calls b: the mark returns over four open connections, within one hold."""
    s.client(call("a"))
    s.service("a", "1", call("x", reuse=1))
    s.service("x", "2", call("y", reuse=1))
    s.service("y", "3", call("z", reuse=1))
    s.service("z", "4", call("n", reuse=1))
    s.service("n", "1", call("b"))
    s.service("b", "5")


def pooled_stand_in(s: Scene) -> None:
    """a calls b: it shows the same link on both of its hosts, through a different neighbour on each."""
    s.client(call("a"))
    s.service("a", "12", together(to("n", reuse=1), to("m", reuse=1)))
    s.service("n", "1", call("b"))
    s.service("m", "2", call("b"))
    s.service("b", "3")


def pooled_after_answer(s: Scene) -> None:
    """a calls b: it opens its pool to the neighbour with no request in flight, as it has answered."""
    s.client(call("a"), rate=10)
    s.service("a", "1", REPLY, work(3, 0), call("n", reuse=1))
    s.service("n", "1", call("b"))
    s.service("b", "2")
    crowd(s, "1")


def pooled_both_ways(s: Scene) -> None:
    """a calls b: the requests that made it open its pool to the neighbour came over a pool themselves."""
    s.client(call("a", reuse=0.95), rate=200)
    s.service("a", "1", call("n", reuse=1))
    s.service("n", "1", call("b"))
    s.service("b", "2")
    crowd(s, "1")


def pooled_with_rival(s: Scene) -> None:
    """a calls b: a busier service opened most of the host's connections to the neighbour."""
    s.client(call("a"), rate=10)
    s.client(call("r"), rate=300)
    s.service("a", "1", call("n/inner", reuse=1))
    s.service("r", "1", call("n/plain", reuse=1))
    s.service("n", "1", endpoints={"plain": [work(3)], "inner": [call("b")]})
    s.service("b", "2")
    crowd(s, "1")


def pooled_repeats(s: Scene) -> None:
    """a calls b: two requests in three go to the neighbour's other hosts, but it makes three of them."""
    s.client(call("a"))
    s.service("a", "1", call("n", reuse=1, count=3))
    s.service("n", "123", call("b"), instant=True)
    s.service("b", "4", instant=True)
    crowd(s, "1")


def pooled_double_call(s: Scene) -> None:
    """a calls b: half of its requests go to the neighbour's other host, but each makes two calls."""
    s.client(call("a"), rate=90)
    s.client(call("n/plain"), rate=10)
    s.service("a", "123", call("n/inner", reuse=1))
    s.service("n", "12", endpoints={"plain": [], "inner": [REPLY, call("b", count=2)]})
    s.service("b", "4", instant=True)
    s.client(call("b"), on="3")
    crowd(s, "12")


def pooled_everywhere(s: Scene) -> None:
    """a calls b: the neighbour is on all of its hosts, and its visible requests from them lead nowhere."""
    s.client(call("a"))
    s.service("a", "12", call("n/plain"), call("n/inner", reuse=1))
    s.service("n", "12", endpoints={"plain": [], "inner": [call("b")]})
    s.service("b", "3")


def door_then_pool(s: Scene) -> None:
    """a calls b: the neighbour that it enters never does, but enters another over an open connection."""
    s.client(call("a"))
    s.service("a", "1", call("n"))
    s.service("n", "12", call("m", reuse=1))
    s.service("m", "1", call("b"))
    s.service("b", "3")
    crowd(s, "1")


def sibling_returns_late(s: Scene) -> None:
    """a calls b: its visible call goes on to a third host, and comes back over an open connection."""
    s.client(call("a"))
    s.service("a", "1", call("x"))
    s.service("x", "2", call("y"), instant=True)
    s.service("y", "3", call("n", reuse=1), instant=True)
    s.service("n", "1", call("b"), instant=True)
    s.service("b", "4")
    crowd(s, "123")


def sibling_returns_later(s: Scene) -> None:
    """a calls b: as in sibling_returns_late, by way of one more host."""
    s.client(call("a"))
    s.service("a", "1", call("x"))
    s.service("x", "2", call("y"), instant=True)
    s.service("y", "3", call("z"), instant=True)
    s.service("z", "4", call("n", reuse=1), instant=True)
    s.service("n", "1", call("b"), instant=True)
    s.service("b", "5")


def coarse_quick_callee(s: Scene) -> None:
    """a calls b: its caller's next call starts and ends in the tick in which a's request ends."""
    s.host("1", timestamp_resolution_us=1000)
    s.client(call("a"), call("b"), on="1", rate=200)
    s.service("a", "1", work(1, 0))
    s.service("b", "1", instant=True)


def coarse_busy_door(s: Scene) -> None:
    """a calls b: the neighbour that does gets several other requests in every tick."""
    s.host("1", timestamp_resolution_us=1000)
    s.client(call("a"))
    s.client(call("n/plain"), rate=5000)
    s.service("a", "1", call("n/inner"))
    s.service("n", "1", endpoints={"plain": [], "inner": [work(1), call("b")]})
    s.service("b", "2")


def _one_worker_for_two_endpoints(s: Scene) -> None:
    s.service("g", "1", endpoints={"first": [call("a")], "second": [call("b")]}, workers=1)
    s.service("a", "2", work(3))
    s.service("b", "2", work(3))


def worker_lockstep(s: Scene) -> None:
    """a precedes b: as in busy_worker, and the next request is always waiting."""
    s.client(together(to("g/first"), to("g/second")))
    _one_worker_for_two_endpoints(s)


def worker_saturated(s: Scene) -> None:
    """a precedes b, or b precedes a: two sets of users keep the only worker's queue full."""
    s.client(call("g/first"), users=3)
    s.client(call("g/second"), users=3)
    _one_worker_for_two_endpoints(s)


def worker_behind_door(s: Scene) -> None:
    """n calls a or b: its request waits at a neighbour, whose only worker is busy calling a."""
    s.client(together(to("g/first"), to("n")))
    s.service("n", "1", call("g/second"))
    _one_worker_for_two_endpoints(s)


def worker_at_gateway(s: Scene) -> None:
    """b precedes c: requests from two services meet at a gateway with one worker."""
    s.client(together(to("a"), to("p")))
    s.service("a", "1", call("g/left"))
    s.service("p", "3", work(0.3, 0), call("g/right"))
    s.service("g", "2", endpoints={"left": [work(2, 0), call("b")], "right": [call("c")]}, workers=1)
    s.service("b", "4")
    s.service("c", "4")


def repeated_neighbour(s: Scene) -> None:
    """a calls b: its neighbour does, which a calls twice, each time for as long as chance is looked back."""
    s.client(call("a"), rate=20)
    s.service("a", "1", call("n", count=2))
    s.service("n", "1", work(0.3, 0), call("b"), work(1, 0), instant=True)
    s.service("b", "2", work(0.5, 0), instant=True)


def job_queues_behind(s: Scene) -> None:
    """a calls b: a job on its host does, after waiting behind a's call for q's only worker."""
    s.client(call("a", wait=False), work(3.2, 0.05), call("q"), call("b"), on="1", rate=20)
    s.service("a", "1", call("q"), work(20, 0.05))
    s.service("q", "2", work(4, 0.05), workers=1)
    s.service("b", "3")

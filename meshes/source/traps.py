"""Small meshes that each tempt one false claim. A trap's docstring names the claim."""

from collections.abc import Callable

from builder import REPLY, Scene, batch, call, to, together, work

TRAPS: list[Callable[[Scene], None]] = []


def trap(build: Callable[[Scene], None]) -> Callable[[Scene], None]:
    TRAPS.append(build)
    return build


# Doors: a's mark leaves a's host towards b, though a doesn't call b.


@trap
def neighbour(s: Scene) -> None:
    """a calls b: its neighbour does."""
    s.client(call("a"))
    s.service("a", "1", call("n"))
    s.service("n", "1", call("b"))
    s.service("b", "2")


@trap
def bounce(s: Scene) -> None:
    """a calls b, or x calls y: the chain bounces between two hosts."""
    s.client(call("a"))
    s.service("a", "1", call("x"))
    s.service("x", "2", call("n"))
    s.service("n", "1", call("b"))
    s.service("b", "2", call("m"))
    s.service("m", "1", call("y"))
    s.service("y", "2")


@trap
def pooled_neighbour(s: Scene) -> None:
    """a calls b: a neighbour does, which a enters over an open connection."""
    s.client(call("a"))
    s.service("a", "1", call("n", reuse=1))
    s.service("n", "1", call("b"))
    s.service("b", "2")


@trap
def pooled_bounce(s: Scene) -> None:
    """a calls b: the mark leaves and returns over open connections."""
    s.client(call("a"))
    s.service("a", "1", call("x", reuse=1))
    s.service("x", "2", call("n", reuse=1))
    s.service("n", "1", call("b"))
    s.service("b", "2")


@trap
def half_pooled(s: Scene) -> None:
    """a calls b: half of its calls to the neighbour that does leave no record."""
    s.client(call("a"))
    s.service("a", "1", call("n", reuse=0.5))
    s.service("n", "1", call("b"))
    s.service("b", "2")


@trap
def pooled_endpoint(s: Scene) -> None:
    """a calls b: the neighbour's own marks never get to b, as only its pooled endpoint calls b."""
    s.client(call("a"))
    s.client(call("n/plain"))
    s.service("a", "1", call("n/inner", reuse=1))
    s.service("n", "1", endpoints={"plain": [], "inner": [call("b")]})
    s.service("b", "2")


@trap
def rare_endpoint(s: Scene) -> None:
    """a calls b: nearly all requests to the neighbour lead nowhere, but a's do."""
    s.client(call("a"), rate=5)
    s.client(call("n/plain"), rate=300)
    s.service("a", "1", call("n/inner"))
    s.service("n", "1", endpoints={"plain": [], "inner": [call("b")]})
    s.service("b", "2")


@trap
def site_endpoint(s: Scene) -> None:
    """a calls b: the neighbour's busy instance in another site never connects to b."""
    s.host("3", site="west")
    s.client(call("a"))
    s.client(call("n/plain"), on="3", rate=100)
    s.service("a", "1", call("n/inner"))
    s.service("n", "13", endpoints={"plain": [], "inner": [call("b")]})
    s.service("b", "2")


@trap
def quiet_neighbour(s: Scene) -> None:
    """a calls b: the neighbour that does is too quiet to be marked."""
    s.client(call("a"))
    s.service("a", "1", call("n", probability=0.015))
    s.service("n", "1", call("b", count=4))
    s.service("b", "2")


@trap
def caller(s: Scene) -> None:
    """a calls or reaches b: a's caller is on its host, and calls b next."""
    s.client(call("p"))
    s.service("p", "1", call("a"), call("b"))
    s.service("a", "1", work(1))
    s.service("b", "2")


@trap
def ancestor(s: Scene) -> None:
    """a calls or reaches b: its caller's caller is on its host, and is reached over an open connection."""
    s.client(call("p"))
    s.service("p", "1", call("x", reuse=1), call("b"))
    s.service("x", "2", call("a"))
    s.service("a", "1")
    s.service("b", "2")


@trap
def cron_caller(s: Scene) -> None:
    """a calls b: a cron job on its host calls one and then the other."""
    s.client(call("a"), call("b"), on="1", arrivals="periodic")
    s.service("a", "1")
    s.service("b", "2")


@trap
def contention(s: Scene) -> None:
    """a reaches or precedes b: it only shares the one worker of q with b's callers."""
    s.client(call("a"), rate=60)
    s.client(call("p"), rate=60)
    s.service("a", "1", call("q"))
    s.service("p", "1", call("q"), call("b"))
    s.service("q", "2", work(5, 0.1), workers=1)
    s.service("b", "2")


@trap
def shared_worker(s: Scene) -> None:
    """a reaches b: a's requests and b's callers queue for one worker, at different endpoints."""
    s.client(call("a"), rate=60)
    s.client(call("g/on"), rate=60)
    s.service("a", "1", call("g/idle"))
    s.service("g", "1", endpoints={"idle": [work(8, 0.1)], "on": [call("b")]}, workers=1)
    s.service("b", "2")


@trap
def busy_worker(s: Scene) -> None:
    """a precedes or reaches b: a's reply frees the only worker, whose next request calls b."""
    s.client(call("g/first"), rate=60)
    s.client(call("g/second"), rate=60)
    s.service("g", "1", endpoints={"first": [call("a")], "second": [call("b")]}, workers=1)
    s.service("a", "2", work(8, 0.1))
    s.service("b", "2")


@trap
def background_worker(s: Scene) -> None:
    """a precedes b: after its reply g holds its only worker for a, and the next request calls b."""
    s.client(call("g/first"), call("g/second"))
    s.service("g", "1", endpoints={"first": [REPLY, call("a")], "second": [call("b")]}, workers=1)
    s.service("a", "2", work(3))
    s.service("b", "2")


# Placement and routing.


@trap
def sidecar(s: Scene) -> None:
    """app or inbound calls b: all three always run side by side."""
    s.client(call("inbound"), rate=80)
    s.service("inbound", "12", call("app"))
    s.service("app", "12", call("outbound"))
    s.service("outbound", "12", call("b"))
    s.service("b", "3")


@trap
def gateway(s: Scene) -> None:
    """a reaches c, or p reaches b: the gateway's endpoints lead to different places."""
    s.client(call("a"), signal="rush")
    s.client(call("p"), signal="rush")
    s.service("a", "1", call("g/left"))
    s.service("p", "1", call("g/right"))
    s.service("g", "2", endpoints={"left": [call("b")], "right": [call("c")]})
    s.service("b", "3")
    s.service("c", "3")


@trap
def gateway_fork(s: Scene) -> None:
    """a reaches c: its caller uses the gateway's other endpoint at the same moment."""
    s.client(together(to("a"), to("p")))
    s.service("a", "1", call("g/left"))
    s.service("p", "1", call("g/right"))
    s.service("g", "2", endpoints={"left": [call("b")], "right": [call("c")]})
    s.service("b", "1")
    s.service("c", "1")


@trap
def gateway_next(s: Scene) -> None:
    """a reaches b: its caller goes on to the gateway's other endpoint."""
    s.client(call("a"), call("g/on"), on="1")
    s.service("a", "1", call("g/idle"))
    s.service("g", "2", endpoints={"idle": [], "on": [call("b")]})
    s.service("b", "1")


@trap
def gateway_queue(s: Scene) -> None:
    """a reaches c: at the gateway's one worker, the request that leads to c is always next."""
    s.client(together(to("a"), to("p")))
    s.service("a", "1", call("g/idle"))
    s.service("p", "3", work(0.3, 0), call("g/on"))
    s.service("g", "2", endpoints={"idle": [work(1, 0)], "on": [call("c")]}, workers=1)
    s.service("c", "4")


@trap
def gateway_order(s: Scene) -> None:
    """a precedes c: a precedes the gateway, and the gateway precedes c, but in different runs."""
    s.client(call("a"), call("g"))
    s.client(call("g"), call("c"))
    for name in "agc":
        s.service(name, "1")


@trap
def mutual(s: Scene) -> None:
    """b calls c: a and b call each other on one host, and a's second endpoint calls c."""
    s.client(call("a/out"))
    s.service("a", "1", endpoints={"out": [call("b")], "back": [call("c")]})
    s.service("b", "1", call("a/back"))
    s.service("c", "2")


@trap
def lookup(s: Scene) -> None:
    """names calls or reaches b: it only precedes it, for a client of its own host too."""
    s.client(call("a"))
    s.service("a", "1", call("names"), call("b"))
    s.service("names", "12")
    s.service("b", "2")


# Correlation with no influence.


@trap
def lockstep(s: Scene) -> None:
    """a calls c, or n calls b: the two neighbours are always called together."""
    s.client(together(to("a"), to("n")))
    s.service("a", "1", call("b"))
    s.service("n", "1", call("c"))
    s.service("b", "2")
    s.service("c", "2")


@trap
def cron_lockstep(s: Scene) -> None:
    """a calls b: a cron job calls b a moment after each of a's requests."""
    s.client(call("a"), arrivals="periodic")
    s.client(call("b"), on="1", arrivals="periodic", phase_ms=1)
    s.service("a", "1", work(3))
    s.service("b", "2")


@trap
def parallel(s: Scene) -> None:
    """a precedes b: it always answers first, but nothing waits for it."""
    s.client(call("p"))
    s.service("p", "1", call("a", wait=False), work(2, 0), call("b"))
    s.service("a", "2", work(1, 0))
    s.service("b", "2")


@trap
def closed_loop(s: Scene) -> None:
    """a calls or reaches b: users on its host call the two in turn, for ever."""
    s.client(call("a"), call("b"), on="1", users=1)
    s.service("a", "1", work(8))
    s.service("b", "2", work(8))


@trap
def closed_neighbour(s: Scene) -> None:
    """a calls b, or b reaches a: every hold shifts all later runs of the loop."""
    s.client(call("a"), call("n"), work(10, 0), users=2)
    s.service("a", "1", work(10, 0))
    s.service("n", "1", call("b"))
    s.service("b", "2")


@trap
def closed_unwaited(s: Scene) -> None:
    """a precedes b: the loop waits for b only."""
    s.client(together(to("a", wait=False), to("b")), users=1)
    s.service("a", "1", work(15, 0))
    s.service("b", "1", work(16, 0))


@trap
def repeats(s: Scene) -> None:
    """a calls or reaches b: it precedes the next repeat, in which its caller calls b."""
    s.client(call("p", count=4), rate=10)
    s.service("p", "1", call("b"), call("a"))
    s.service("a", "1")
    s.service("b", "2")


# Requests that end before their work does.


@trap
def not_waited(s: Scene) -> None:
    """a calls b, or b precedes c: a's request is over before its neighbour calls b."""
    s.client(call("a"), work(4, 0), call("c"))
    s.service("a", "1", call("n", wait=False))
    s.service("n", "1", work(2, 0), call("b"))
    s.service("b", "2")
    s.service("c", "2")


@trap
def after_reply(s: Scene) -> None:
    """a calls b: its neighbour has answered before it does so, inside a's request."""
    s.client(call("a"))
    s.service("a", "1", call("n"), work(10))
    s.service("n", "1", REPLY, work(3), call("b"))
    s.service("b", "2")


@trap
def early_reply(s: Scene) -> None:
    """a calls or reaches b: a works on after its reply, while its caller calls b."""
    s.client(call("a"), call("b"), on="1")
    s.service("a", "1", REPLY, work(5), call("c"))
    s.service("b", "2")
    s.service("c", "2")


@trap
def caller_replied(s: Scene) -> None:
    """a calls b: the neighbour that calls both has no open request by then."""
    s.client(call("p"))
    s.service("p", "1", REPLY, work(5), call("a"), call("b"))
    s.service("a", "1")
    s.service("b", "2")


# Following a request from hop to hop.


@trap
def batch_release(s: Scene) -> None:
    """a calls b: c answers a and its neighbour at one tick, and the neighbour goes on to b."""
    s.client(call("a"))
    s.client(call("n"), rate=100)
    s.service("a", "1", call("c"), work(2))
    s.service("n", "1", call("c"), call("b"))
    s.service("c", "2", batch(20))
    s.service("b", "2")


@trap
def callers_group(s: Scene) -> None:
    """a calls b: its caller on the same host calls the two together, just before a's own first call."""
    s.client(call("n"))
    s.service("n", "1", together(to("a"), to("b")))
    s.service("a", "1", call("c", count=3))
    s.service("b", "2")
    s.service("c", "2")


@trap
def lockstep_groups(s: Scene) -> None:
    """a calls b: a neighbour that is called with it over a pool calls b together with their common callee."""
    s.client(together(to("a"), to("n", reuse=1)))
    s.service("a", "1", call("c"))
    s.service("n", "1", together(to("b"), to("c")))
    s.service("b", "2")
    s.service("c", "2")


@trap
def pooled_in_burst(s: Scene) -> None:
    """a calls b: a pooled neighbour's call falls in the middle of a's burst of calls."""
    s.client(call("a"))
    s.service("a", "1", together(to("n", reuse=1), *(to(name) for name in "cdefgh")))
    s.service("n", "1", endpoints={"main": [call("b")]})
    for name in "bcdefg":
        s.service(name, "2")
    s.service("h", "2", work(5))


@trap
def batch_lockstep(s: Scene) -> None:
    """a calls b: as in batch_release, and the two requests always arrive together."""
    s.client(together(to("a"), to("n")))
    s.service("a", "1", call("c"), work(2))
    s.service("n", "1", call("c"), call("b"))
    s.service("c", "2", batch(10))
    s.service("b", "2")


@trap
def batch_neighbour(s: Scene) -> None:
    """a calls b: the neighbour's tick hides which request led to b."""
    s.client(call("a"))
    s.service("a", "1", call("n"))
    s.service("n", "1", batch(6), call("b"))
    s.service("b", "2")


@trap
def borrowed_hop(s: Scene) -> None:
    """a calls b: a calls c, whose reply leads to b, but only for the neighbour that a calls too."""
    s.client(call("a"))
    s.service("a", "1", together(to("c"), to("n")))
    s.service("n", "1", call("c"), call("b"))
    s.service("c", "2", work(15, 0.6))
    s.service("b", "2")


@trap
def hop_then_pooled(s: Scene) -> None:
    """a calls b: after c's slow reply, it enters a neighbour over an open connection."""
    s.client(call("a"))
    s.service("a", "1", call("c"), call("n", reuse=1))
    s.service("n", "1", call("b"))
    s.service("c", "2", work(15, 0.6))
    s.service("b", "2")


@trap
def hop_then_caller(s: Scene) -> None:
    """a calls b: c's slow reply ends a's request, and a's caller goes on to b."""
    s.client(call("a"), call("b"), on="1")
    s.service("a", "1", call("c"))
    s.service("c", "2", work(15, 0.6))
    s.service("b", "2")


@trap
def hop_handed_over(s: Scene) -> None:
    """a calls b: the neighbour that a starts calls c and then b, when a's own call to c is out too."""
    s.client(call("a"))
    s.service("a", "1", call("n", wait=False), work(5, 0), call("c"), work(5))
    s.service("n", "1", REPLY, work(5, 0), call("c"), call("b"))
    s.service("c", "2", work(15, 0.6))
    s.service("b", "2")


@trap
def hop_returns(s: Scene) -> None:
    """a calls b: its callee calls back into a's host just before it answers."""
    s.client(call("a"))
    s.service("a", "1", call("c"), work(3))
    s.service("c", "2", work(15, 0.6), call("n", wait=False))
    s.service("n", "1", call("b"))
    s.service("b", "2")


@trap
def hop_in_queue(s: Scene) -> None:
    """a calls b: c's one worker answers the neighbour right after a, and the neighbour calls b."""
    s.client(call("a", wait=False), work(1, 0), call("n"))
    s.service("a", "1", call("c/slow"), work(5))
    s.service("n", "1", call("c/quick"), call("b"))
    s.service("c", "2", endpoints={"slow": [work(8, 0.5)], "quick": []}, workers=1)
    s.service("b", "2")


@trap
def hop_on_host(s: Scene) -> None:
    """c calls b, or a calls d: a's first callee is on its host, and calls d as it answers."""
    s.client(call("a"))
    s.service("a", "1", call("c"), call("b"))
    s.service("c", "1", work(10, 0.6), REPLY, call("d"))
    s.service("b", "2")
    s.service("d", "2")


@trap
def long_lag(s: Scene) -> None:
    """a calls b: the neighbour does, seconds later and in another span."""
    s.client(call("a"), rate=20)
    s.service("a", "1", call("n", wait=False), work(1500, 0), call("c"))
    s.service("n", "1", REPLY, work(6500, 0), call("b"))
    s.service("b", "2")
    s.service("c", "2")


@trap
def far_caller(s: Scene) -> None:
    """a calls b, or b precedes a: a round trip between sites separates the records of one connection."""
    s.host("2", site="west")
    s.client(call("p"))
    s.service("p", "1", call("x"), call("b"))
    s.service("x", "2", call("a"))
    s.service("a", "1")
    s.service("b", "2")


# Little time, and many requests at once.


@trap
def instant_neighbour(s: Scene) -> None:
    """a calls b: its neighbour does, with no work in between."""
    s.client(call("a"))
    s.service("a", "1", call("n"), instant=True)
    s.service("n", "1", call("b"), instant=True)
    s.service("b", "2", instant=True)


@trap
def many_doors(s: Scene) -> None:
    """a calls b: each of four busy neighbours carries a small part of the calls."""
    neighbours = [f"n{i}" for i in range(4)]
    s.client(call("a"))
    s.service("a", "1", together(*(to(f"{name}/inner", probability=0.2) for name in neighbours)))
    for name in neighbours:
        s.client(call(f"{name}/plain"), rate=200)
        s.service(name, "1", endpoints={"plain": [], "inner": [call("b")]})
    s.service("b", "2")


@trap
def twin_requests(s: Scene) -> None:
    """a precedes b: as in parallel, and eight requests at once could each own any reply."""
    s.client(together(*[to("p")] * 8), rate=10)
    s.service("p", "1", call("a", wait=False), work(2, 0), call("b"))
    s.service("a", "2", work(1, 0))
    s.service("b", "2")


@trap
def hold_apart(s: Scene) -> None:
    """a calls b: a cron job calls b just where a call would be, both with and without a hold."""
    s.client(call("a"), arrivals="periodic")
    for phase_ms in (0.9, 4.9):
        s.client(call("b"), on="1", arrivals="periodic", phase_ms=phase_ms)
    s.service("a", "1", work(3))
    s.service("b", "2")


@trap
def turns_pooled(s: Scene) -> None:
    """a calls b: the door to the neighbour that does stops leaving records."""
    s.client(call("a"), rate=200)
    s.service("a", "1", call("n", until_s=200), call("n", reuse=1, from_s=200))
    s.service("n", "1", call("b"))
    s.service("b", "2")


# Clocks. In each, a reaches or calls b is false: it only precedes it.


def _sequence_across_hosts(s: Scene) -> None:
    s.client(call("p"))
    s.service("p", "1", call("a"), call("b"), call("c"))
    s.service("a", "2", work(2), call("n"))
    s.service("n", "2", call("c"))
    s.service("b", "1")
    s.service("c", "1")


@trap
def clock_behind(s: Scene) -> None:
    """a reaches b: b's clock is just far enough behind to put its start inside a's request."""
    s.host("1", clock={"offset_ms": -2})
    _sequence_across_hosts(s)


@trap
def clock_seconds(s: Scene) -> None:
    """a reaches b: the clocks are seconds apart, and drift."""
    s.host("1", clock={"offset_ms": -7300, "drift_ppm": 200})
    s.host("2", clock={"offset_ms": 2500, "drift_ppm": -200})
    _sequence_across_hosts(s)


@trap
def clock_jumps(s: Scene) -> None:
    """a reaches b: the clocks jump both ways, by about a hold and by seconds."""
    for host, jumps in {"1": [4, -4, -3000, 2], "2": [-2, 6000, -4, 4]}.items():
        steps = [{"at_s": 47 * (i + int(host)), "by_ms": by} for i, by in enumerate(jumps)]
        s.host(host, clock={"steps": steps})
    _sequence_across_hosts(s)


@trap
def clock_coarse(s: Scene) -> None:
    """a calls c: a door and the call behind it fall in one tick, of 1 ms or 10 ms."""
    s.host("1", timestamp_resolution_us=10000)
    s.host("2", timestamp_resolution_us=1000)
    _sequence_across_hosts(s)


@trap
def coarse_caller(s: Scene) -> None:
    """a calls b: its request's end and its caller's next call fall in one tick."""
    s.host("1", timestamp_resolution_us=1000)
    cron_caller(s)
    s.client(call("a"), call("b"), on="1")

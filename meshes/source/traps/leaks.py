"""Small leaks of another request's calls into a trace or a count, which may take hours to prove anything."""

from builder import REPLY, Scene, call, crowd, to, together, work


def left_behind_call(s: Scene) -> None:
    """a calls b: its neighbour does, and then leaves a call running that a also makes and waits for."""
    s.client(together(to("a/direct"), to("a/inner")), on="1")
    s.service("a", "1", endpoints={"direct": [call("z")], "inner": [call("n"), work(0.3, 0)]}, instant=True)
    s.service("n", "1", call("b"), work(1, 0), call("z", wait=False), work(0.3, 0))
    s.service("b", "2", work(0.5), instant=True)
    s.service("z", "2", work(0.5, 0), instant=True)


def calls_on_beside_caller(s: Scene) -> None:
    """a calls b: its neighbour has answered, calls e at about the time that a does, and goes on to b."""
    s.client(call("a"), rate=20)
    s.client(call("n"), rate=10)
    s.service("a", "12", call("n", count=2), work(1, 0), call("e"), work(0.3, 0))
    goes_on = [call("e", probability=0.2), work(0.1, 0), call("e", probability=0.6), work(0.1, 0), call("b")]
    s.service("n", "12", work(8, 0), REPLY, *goes_on, instant=True)
    s.service("e", "3", work(0.03, 0), instant=True)
    s.service("b", "3", work(1, 0), instant=True)


def moves_unheld(s: Scene) -> None:
    """a calls b: its neighbour does, either just after a's own call to w ends, or one hold later."""
    s.client(call("a"))
    s.service("a", "1", together(to("w"), to("n")))
    s.service("n", "1", work(0.7, 0), call("e", probability=0.65), call("b"), instant=True)
    s.service("e", "1", work(2.3, 0), instant=True)
    s.service("w", "2", work(0.1, 0), instant=True)
    s.service("b", "2", work(3))


def lead_after_lockstep(s: Scene) -> None:
    """a calls b: an unseen neighbour that is called with it does, beside a call that a makes elsewhere."""
    s.client(together(to("n", reuse=1), to("a/idle")), rate=0.5)
    s.client(call("a/own"), rate=0.3)
    s.service("a", "1", endpoints={"idle": [work(20)], "own": [call("y")]})
    s.service("n", "1", call("x"), work(0.3, 0.5), together(to("y"), to("b")))
    for name in "xyb":
        s.client(call(name))
        s.service(name, "2", work(1))


def worker_at_far_gateway(s: Scene) -> None:
    """a reaches c: its connection closes a round trip after the only worker has gone on to p's request."""
    s.host("1", site="west")
    s.client(call("a"), rate=20)
    s.client(call("p"), rate=60)
    s.service("a", "1", call("g/left"))
    s.service("p", "3", call("g/right"))
    s.service("g", "2", endpoints={"left": [call("b")], "right": [call("c")]}, workers=1)
    s.service("b", "4", work(8))
    s.service("c", "4", work(3))


def pooled_in_parallel(s: Scene) -> None:
    """a calls b: half of its pooled requests go to the neighbour's other host, but it makes two at once."""
    s.client(call("a"))
    s.client(call("b"), on="12", rate=100)
    s.service("a", "12", together(to("n", reuse=1), to("n", reuse=1, probability=0.7)))
    s.service("n", "12", call("b"))
    s.service("b", "3")
    crowd(s, "12")


def pooled_and_in_lockstep(s: Scene) -> None:
    """a calls b: its client calls the pooled neighbour too, so the calls seem too many to be that one's."""
    s.client(together(to("a"), to("n", probability=0.6)))
    s.service("a", "12", call("n", reuse=1), instant=True)
    s.service("n", "12", work(1, 0), call("b"), instant=True)
    s.service("b", "3")
    crowd(s, "12")


def returns_beside_own_call(s: Scene) -> None:
    """a calls b: a few requests come back over a pool, and the neighbour calls w as a does, and then b."""
    s.client(call("a/out"), rate=100)
    s.client(call("a/own"), rate=60)
    endpoints = {"out": [work(0.25, 0.1), call("p", wait=False), work(4)], "own": [work(0.9, 0.6), call("w")]}
    s.service("a", "12", endpoints=endpoints, instant=True)
    s.service("p", "3", work(0.3, 0.1), call("n", probability=0.2, reuse=1))
    s.service("n", "145", work(0.15), call("w"), work(0.1), call("b"), instant=True)
    s.service("w", "6")
    s.service("b", "6", work(1))


def doors_before_the_request(s: Scene) -> None:
    """a calls b: its neighbour does, whose door the same client opened twice just before."""
    s.client(call("p/twice"), call("a", probability=0.6), on="1", rate=10)
    s.service("a", "123", work(8, 0.1), call("w"), call("p/slow"), work(1, 0.1), instant=True)
    endpoints = {"twice": [call("n", count=2), work(0.3, 0.1)], "slow": [work(8, 0.1), call("n"), work(8)]}
    s.service("p", "2", endpoints=endpoints, instant=True)
    s.service("n", "1", work(0.3, 0.1), call("b"), work(1, 0.1), instant=True)
    s.service("w", "34", work(3, 0.1), instant=True)
    s.service("b", "4", work(0.1, 0.1), instant=True)


def first_call_moves_unheld(s: Scene) -> None:
    """a calls b: its neighbour does, behind a door, and again one hold later for a request in lockstep."""
    s.client(together(to("a/inner"), to("a/idle")), on="2", rate=10)
    endpoints = {"inner": [work(0.3, 0.1), call("n", probability=0.6), work(8)], "idle": [call("e"), work(8)]}
    s.service("a", "12", endpoints=endpoints, instant=True)
    again = together(to("b", count=2), to("w"))
    s.service("n", "1", call("b"), work(0.03, 0.1), again, call("b"), work(8), instant=True)
    s.service("e", "1")
    s.service("w", "4", work(3, 0.1), instant=True)
    s.service("b", "34", work(0.1, 0.1), instant=True)


def meets_at_gateway(s: Scene) -> None:
    """a reaches b: a held request gets to the gateway together with another that the same client set off."""
    s.client(together(to("a"), to("c", probability=0.6)), on="1", rate=10)
    s.service("a", "2", work(0.3, 0.1), call("g/idle"), instant=True)
    s.service("c", "1", work(1, 0.1), call("w"), work(0.3, 0.1), call("g/on", count=2), instant=True)
    s.service("g", "1", endpoints={"idle": [work(8)], "on": [work(0.03, 0.1), call("b")]}, instant=True)
    s.service("w", "4", work(3, 0.1), instant=True)
    s.service("b", "34", work(3, 0.1), instant=True)


def callers_calls_before_and_after(s: Scene) -> None:
    """a calls b: its callers do after its answer, and as often shortly before, which hides that they wait."""
    short, long = work(0.1, 0.1), work(0.3, 0.1)
    s.client(call("p"), together(to("q"), to("c/0", probability=0.6), to("c/1")), on="1", rate=10)
    s.service("p", "12", work(0.5, 0.1), call("q"), instant=True)
    s.service("q", "1", work(1.15, 0.1), call("a"), long, call("b"), instant=True)
    first = [together(to("e", count=2, probability=0.6), to("z")), long, call("a", probability=0.2)]
    second = [together(to("x"), to("a")), short, together(to("b", probability=0.6), to("x")), work(8, 0.1)]
    s.service("c", "12", endpoints={"0": first, "1": second}, instant=True)
    s.service("e", "1", work(8, 0.1), call("z", probability=0.2), call("a"), long, instant=True)
    s.service("a", "1", work(0.5, 0.1), instant=True)
    s.service("b", "12", long, instant=True)
    s.service("x", "4", short, instant=True)
    s.service("z", "4", work(0.5, 0.1), instant=True)


def stray_deep_in_a_trace(s: Scene) -> None:
    """a reaches c: its neighbour's call to the gateway falls by chance where a's own second call is due."""
    s.client(call("a"), rate=30)
    s.client(call("n"), rate=100)
    s.service("a", "1", call("w"), work(0.8, 0.6), call("g/left"), work(8))
    s.service("n", "1", work(0.6), call("g/right"))
    s.service("g", "2", endpoints={"left": [call("b")], "right": [call("c")]})
    for name in "wbc":
        s.service(name, "3", work(2, 0.1))

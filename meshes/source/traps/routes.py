"""Following a request from reply to call, where no owner is known."""

from builder import Scene, call, to, together, work


def _leaves(s: Scene, multiplex: bool = False) -> None:
    s.service("c", "2", work(2), multiplex=multiplex)
    s.service("b", "2")


def called_as_the_reply_leaves(s: Scene) -> None:
    """a calls b: its neighbour does, which c calls so that the call to b comes just after c's reply."""
    s.client(call("a"))
    s.service("a", "1", call("c", reuse=1))
    s.service("c", "2", work(2), call("n", wait=False, reuse=1), work(1, 0))
    s.service("n", "1", work(1.2, 0), call("b"), instant=True)
    s.service("b", "2")


def half_behind_a_door(s: Scene) -> None:
    """a calls b: on a busy host, one neighbour does when a calls it, and another in step with a."""
    s.client(together(to("a"), to("m", probability=0.3)))
    s.service("a", "1", call("n", probability=0.7, reuse=1))
    s.service("n", "1", call("c"), call("b"), instant=True)
    s.service("m", "1", call("c"), call("b"))
    s.client(call("x", reuse=1), rate=1500)
    s.service("x", "1", instant=True)
    _leaves(s)


def doors_take_turns(s: Scene) -> None:
    """a calls b: a neighbour in step does, and one user's loop opens many doors, but never in a race."""
    s.client(together(to("a", reuse=1), to("n", reuse=1)), call("x", reuse=1, count=30), users=1)
    s.service("a", "1", call("c", reuse=1))
    s.service("n", "1", call("c", reuse=1), call("b", reuse=1))
    s.service("x", "1", instant=True)
    _leaves(s)


def reply_of_a_housemate(s: Scene) -> None:
    """a calls b: the other service of its process does, and their calls to c overlap on one connection."""
    s.client(call("a"), rate=60)
    s.client(call("n"), rate=200)
    s.service("a", "1", call("c", reuse=1))
    s.service("n", "1", call("c", reuse=1), call("b"), process="a")
    _leaves(s, multiplex=True)


def replies_one_behind(s: Scene) -> None:
    """a calls b: as in reply-of-a-housemate, and each call is always followed by the other's reply."""
    s.client(call("a"), arrivals="periodic", rate=50)
    s.client(call("n"), arrivals="periodic", rate=50, phase_ms=10)
    s.service("a", "1", call("c", reuse=1))
    s.service("n", "1", call("c", reuse=1), call("b"), process="a")
    s.service("c", "2", work(14, 0), multiplex=True)
    s.service("b", "2")


def overlap_when_held(s: Scene) -> None:
    """a calls b: its housemate does, in step, and a hold makes their calls to c overlap on one connection."""
    s.client(together(to("a", reuse=1), to("n", reuse=1)), rate=30)
    s.service("a", "1", work(3, 0.02), call("c/fast", reuse=1), instant=True)
    steps = [work(0.3, 0.05), call("x", reuse=1), work(0.1, 0.05), call("c/slow", reuse=1), call("b")]
    s.service("n", "1", *steps, process="a", instant=True)
    s.service("x", "2", work(3.4, 0.02), instant=True)
    endpoints = {"fast": [work(0.1, 0.02)], "slow": [work(4, 0.1)]}
    s.service("c", "2", endpoints=endpoints, multiplex=True, instant=True)
    s.service("b", "2")


def overtakes_when_held(s: Scene) -> None:
    """a calls b: its neighbour does, whose earlier call is answered sooner when a's is held back."""
    s.client(together(to("a"), to("n")), rate=20)
    s.service("a", "1", call("q/slow"))
    s.service("n", "1", work(0.5, 0.1), call("q/fast", wait=False), work(2, 0.1), call("b"))
    s.service("q", "2", endpoints={"slow": [work(10, 0.1)], "fast": []}, workers=1)
    s.service("b", "2")

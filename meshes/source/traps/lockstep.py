"""Other work keeps step with the requests, and shares a callee with them."""

from builder import REPLY, Scene, call, work


def poll_shares_callee(s: Scene) -> None:
    """a reaches b: work left from the last request calls c and b during a's poll, which calls c too."""
    s.client(call("g/submit"), work(60, 0.01), call("a"), rate=5)
    s.service("a", "1", call("g/poll", reuse=1))
    submit = [REPLY, work(65, 0.01), call("c", reuse=1), call("b", reuse=1)]
    s.service("g", "2", endpoints={"submit": submit, "poll": [call("c", reuse=1), work(20, 0.1)]})
    s.service("c", "3")
    s.service("b", "3")


def timer_shares_callee(s: Scene) -> None:
    """a reaches b: a timer in g calls c and b during each request, whose period five hosts hide."""
    s.client(call("a"), arrivals="periodic", rate=10)
    s.service("a", "14567", call("g", reuse=1))
    job = (call("c", reuse=1), call("b", reuse=1))
    s.client(*job, on="2", process="g", arrivals="periodic", rate=10, phase_ms=4)
    s.service("g", "2", call("c", reuse=1), work(10))
    s.service("c", "3")
    s.service("b", "3")


def leftover_keeps_worker(s: Scene) -> None:
    """c precedes b: the user's next request waits for the worker that the last one keeps while it calls c."""
    s.client(call("g/submit"), work(60, 0.01), call("g/read"), rate=3)
    s.client(call("g/get"), rate=3)
    submit = [REPLY, work(62, 0.01), call("c", reuse=1)]
    endpoints = {"submit": submit, "read": [call("b", reuse=1)], "get": [call("c", reuse=1)]}
    s.service("g", "2", endpoints=endpoints, workers=1)
    s.service("c", "3")
    s.service("b", "3")


def job_makes_half_the_calls(s: Scene) -> None:
    """a waits for b: as in job_ahead_in_queue, but a's requests call b too, and don't wait."""
    poke = call("x", wait=False, reuse=1)
    s.client(poke, work(2, 0.05), call("b", reuse=1), call("q", reuse=1), on="1", process="a", rate=10)
    s.service("x", "3", call("a", reuse=1))
    s.service("a", "1", call("b/log", wait=False, reuse=1), work(5.4, 0.05), call("q", reuse=1))
    s.service("b", "2", endpoints={"main": [], "log": [work(1)]})
    s.service("q", "2", work(4, 0.05), workers=1)

"""Requests through a gateway g whose calls look like a's, and replies that only seem to come first."""

from typing import Any

from builder import REPLY, Json, Scene, call, to, together, work


def _gateway(s: Scene, *plain: Json, **fields: Any) -> None:
    """a's requests use the endpoint of g that never gets to b."""
    s.service("a", "1", call("g/plain", reuse=1))
    endpoints = {"plain": plain, "on": [call("c"), call("b")], "now": [call("b")]}
    s.service("g", "2", endpoints=endpoints, **fields)
    s.service("b", "3")
    s.service("c", "3", work(1))


def chore_through_gateway(s: Scene) -> None:
    """a reaches b: a timer in a's process does."""
    s.client(call("a"))
    s.client(call("g/now", reuse=1), call("g/on", reuse=1), on="1", process="a", rate=2)
    _gateway(s, call("c"))


def chore_of_busy_caller(s: Scene) -> None:
    """a reaches b: a timer in a's process does, and a is seldom idle."""
    s.client(call("a"), rate=200)
    s.client(call("g/now", reuse=1), on="1", process="a", rate=20)
    _gateway(s, work(20))


def job_beside_caller(s: Scene) -> None:
    """a reaches b: a job on a's host does, in bursts, and another starts after 5 minutes."""
    s.client(call("a"))
    s.client(call("g/now"), on="1", rate=0.5, signal="flicker")
    s.client(call("g/on", from_s=300), on="1")
    _gateway(s, call("c"))


def gateway_chore(s: Scene) -> None:
    """a reaches b: g's own timer calls c and then b, often during one of a's requests."""
    s.client(call("a"))
    s.client(call("c"), call("b"), on="2", process="g")
    _gateway(s, call("c"), work(10))


def gateway_chore_in_step(s: Scene) -> None:
    """a reaches c and b: g's own timer calls them, and always during one of a's requests."""
    s.client(call("a"), arrivals="periodic", rate=10)
    s.client(call("c"), call("b"), on="2", process="g", arrivals="periodic", rate=10, phase_ms=2)
    _gateway(s, work(10))


def gateway_worker(s: Scene) -> None:
    """a reaches b: a request that does always waits for g's only worker, behind a's."""
    s.client(together(to("a"), to("n")))
    s.service("n", "4", work(0.5), call("g/now", reuse=1))
    _gateway(s, call("c"), workers=1)


def bottleneck_behind_gateway(s: Scene) -> None:
    """a reaches b: a request that does always waits for c's only worker, behind a's call."""
    s.client(together(to("a"), to("n")))
    s.service("a", "1", call("g/plain", reuse=1))
    s.service("n", "4", work(2), call("g/on", reuse=1))
    s.service("g", "2", endpoints={"plain": [call("c"), work(10)], "on": [call("c"), call("b")]})
    s.service("b", "3")
    s.service("c", "3", work(2, sigma=0.1), workers=1)


def leftover_work(s: Scene) -> None:
    """c precedes b: g keeps its only worker after it answers, and requests for b wait at random."""
    s.client(call("g/first"))
    s.client(call("g/second"))
    s.service("g", "1", endpoints={"first": [REPLY, work(3), call("c")], "second": [call("b")]}, workers=1)
    s.service("c", "2", work(5))
    s.service("b", "2")


def chore_in_step(s: Scene) -> None:
    """a reaches b: a timer in a's process does, and always during one of a's requests."""
    s.client(call("a"), arrivals="periodic", rate=10)
    s.client(call("g/now", reuse=1), on="1", process="a", arrivals="periodic", rate=10, phase_ms=1)
    _gateway(s, work(10))


def leftover_work_in_step(s: Scene) -> None:
    """c precedes b: g keeps its only worker after it answers, and a request for b always comes then."""
    s.client(call("g/first"), arrivals="periodic")
    s.client(call("g/second"), arrivals="periodic", phase_ms=8)
    s.service("g", "1", endpoints={"first": [REPLY, call("c")], "second": [call("b")]}, workers=1)
    s.service("c", "2", work(10, sigma=0.05))
    s.service("b", "2")


def chore_called_back(s: Scene) -> None:
    """a reaches b: a job in a's process does, during a request to a that the job itself has set off."""
    s.client(call("x", wait=False, reuse=1), work(2), call("g/now", reuse=1), on="1", process="a", rate=15)
    s.service("x", "4", call("a", reuse=1))
    _gateway(s, work(10))


def gateway_chore_called_back(s: Scene) -> None:
    """a reaches b: g's own job does, during a request from a that the job itself has set off."""
    pause, rest = work(5, 0.1), work(15, 0.1)
    s.client(call("a", wait=False), pause, call("n/job"), pause, call("b"), on="2", process="g", rate=8)
    s.service("a", "1", call("g"))
    s.service("g", "2", work(1, 0.1), call("n/plain"), pause, call("n/plain"), rest)
    job = [work(2, 0.1), call("c"), call("q", count=2), rest]
    s.service("n", "4", endpoints={"plain": [pause, call("q"), rest], "job": job})
    s.service("q", "3", pause, workers=1)
    s.service("c", "3")
    s.service("b", "3", handshake_turns=1)


def _job_behind_lock(s: Scene, *first: Json) -> None:
    """g's job calls q and then b, and waits at q for g's requests."""
    s.service("g", "2", *first, together(to("q/slow", reuse=1), to("y", reuse=1)))
    s.client(call("q/fast", reuse=1), call("b", reuse=1), on="2", process="g", rate=60)
    s.service("q", "3", endpoints={"slow": [work(3, 0.1)], "fast": []}, workers=1)
    s.service("y", "3", work(8, 0.1))
    s.service("b", "3")


def job_behind_request(s: Scene) -> None:
    """a reaches b: g's job does, and a hold on a's request moves it by way of q."""
    s.client(call("a"), rate=20)
    s.service("a", "1", call("g", reuse=1))
    _job_behind_lock(s)


def job_behind_reply(s: Scene) -> None:
    """c precedes b: a hold on c's reply moves g's job by way of q."""
    s.client(call("g"), rate=20)
    s.service("c", "3")
    _job_behind_lock(s, call("c", reuse=1))


def submit_and_poll(s: Scene) -> None:
    """a reaches b: work that is left over from an earlier request does, and always during a's."""
    s.client(call("g/submit"), work(60, 0.05), call("a"), rate=5)
    s.service("a", "1", call("g/poll", reuse=1))
    submit = [REPLY, work(75, 0.05), call("c", reuse=1), call("b", reuse=1)]
    s.service("g", "2", endpoints={"submit": submit, "poll": [call("c", reuse=1), work(40, 0.1)]})
    s.service("c", "3")
    s.service("b", "3")


def timer_behind_balancer(s: Scene) -> None:
    """a reaches b: g's timer does, in step with requests whose gaps on each of a's hosts are uneven."""
    s.client(call("a"), arrivals="periodic", rate=10)
    s.service("a", "145", call("g", reuse=1))
    chore = [call("c", reuse=1), call("b", reuse=1)]
    s.client(*chore, on="2", process="g", arrivals="periodic", rate=10, phase_ms=3)
    s.service("g", "2", work(10))
    s.service("c", "3")
    s.service("b", "3")


def chore_called_back_later(s: Scene) -> None:
    """a reaches b: a job in a's process does, during a request that its answered call has set off."""
    s.client(call("x", reuse=1), work(15, 0.2), call("g/now", reuse=1), on="1", process="a", rate=15)
    s.service("x", "4", REPLY, work(2), call("a", reuse=1))
    s.service("a", "1", call("g/plain", reuse=1, probability=0.3), work(40))
    s.service("g", "2", endpoints={"plain": [], "now": [call("b", reuse=1)]})
    s.service("b", "3")

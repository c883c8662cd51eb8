"""Replies that nobody waits for, though the caller's answers follow them closely."""

from builder import Scene, call, work


def repeat_in_queue(s: Scene) -> None:
    """a waits for b: its second call to b takes the worker that a's other callee needs, and always first."""
    s.client(call("a"), rate=10)
    s.service("a", "1", call("b", wait=False, count=2, reuse=1), work(8, 0.05), call("q", reuse=1))
    s.service("b", "2", call("q", reuse=1))
    s.service("q", "3", work(3, 0.05), workers=1)


def handshake_on_coarse_clock(s: Scene) -> None:
    """a waits for b: a's next turn seems to come before b's reply, and after an unrelated request."""
    s.host("1", timestamp_resolution_us=100)
    s.client(call("a/out", wait=False, reuse=1), work(0.8, 0.2), call("a/other", reuse=1), rate=50)
    s.service("a", "1", endpoints={"out": [call("b", wait=False)], "other": [work(1.5, 0.2)]})
    s.service("b", "2", work(1, 0.2), handshake_turns=1)


def reply_with_answer(s: Scene) -> None:
    """a waits for b: b's reply comes just as a answers, so an error in timing a hold looks like a delay."""
    s.client(call("a", reuse=1), rate=50)
    s.service("a", "1", call("b", wait=False, reuse=1), work(1.25, 0), instant=True)
    s.service("b", "2", work(1, 0), instant=True)


def _queue_behind_job(s: Scene) -> None:
    s.service("a", "1", work(5.4, 0.05), call("q", reuse=1))
    s.service("b", "2")
    s.service("q", "2", work(4, 0.05), workers=1)


def _job_pokes_and_queues(s: Scene, rate: float) -> None:
    poke = call("x", wait=False, reuse=1)
    s.client(poke, work(2, 0.05), call("b", reuse=1), call("q", reuse=1), on="1", process="a", rate=rate)


def job_ahead_in_queue(s: Scene) -> None:
    """a waits for b: a job in its process does. It sets off a's request, and gets to q's worker first."""
    _job_pokes_and_queues(s, rate=10)
    s.service("x", "3", call("a", reuse=1))
    _queue_behind_job(s)


def job_goes_on_from_poke(s: Scene) -> None:
    """a waits for b: the same, but the job's call to b follows a reply, as a handler's second call would."""
    poke = call("x", reuse=1)
    s.client(poke, work(1.2, 0.05), call("b", reuse=1), call("q", reuse=1), on="1", process="a", rate=10)
    s.service("x", "3", call("a", wait=False, reuse=1), work(0.2, 0.05))
    _queue_behind_job(s)


def job_on_same_timer(s: Scene) -> None:
    """a waits for b: the same, but a timer with the requests' period starts the job."""
    job = (work(1.8, 0.05), call("b", reuse=1), call("q", reuse=1))
    s.client(*job, on="1", process="a", rate=3, arrivals="periodic")
    s.client(call("a", reuse=1), rate=3, arrivals="periodic")
    _queue_behind_job(s)


def slow_steps_between_calls(s: Scene) -> None:
    """No trap: a does wait for b and c, though slow steps hide its requests and its answers from c."""
    s.client(call("a", reuse=1), rate=30)
    s.service("a", "1", call("b", reuse=1), call("c", reuse=1), work(6, 0.1))
    s.service("b", "2", work(40, 0.8))
    s.service("c", "2")


def answer_overtakes_job(s: Scene) -> None:
    """a waits for b: a job does. The whole trip through q fits in a hold, and a mark lets a go first."""
    _job_pokes_and_queues(s, rate=20)
    s.service("x", "3", call("a", reuse=1), instant=True)
    s.service("a", "1", work(2.3, 0.02), call("q", reuse=1), instant=True)
    s.service("b", "2", instant=True)
    s.service("q", "2", work(0.8, 0.05), workers=1, instant=True)


def handshake_ahead_in_queue(s: Scene) -> None:
    """a waits for b: the turn after their handshake takes q's only worker, all within a millisecond."""
    s.client(call("a", reuse=1), rate=30)
    s.service("a", "1", call("b", wait=False), work(0.8, 0.03), call("q", reuse=1), instant=True)
    s.service("b", "2", call("q", reuse=1), work(5), handshake_turns=1, instant=True)
    s.service("q", "3", work(0.6, 0.05), workers=1, instant=True)


def job_among_log_calls(s: Scene) -> None:
    """a waits for b: its handlers only log to b, and a job that does wait then takes q's only worker."""
    s.client(call("a", reuse=1), rate=40)
    s.client(call("b", reuse=1), call("q/slow", reuse=1), on="1", process="a", rate=25)
    s.service("a", "1", call("b", wait=False, reuse=1), work(10, 0.6), call("q/fast", reuse=1))
    s.service("b", "2", work(4, 0.6))
    s.service("q", "2", endpoints={"slow": [work(8, 0.02)], "fast": []}, workers=1)

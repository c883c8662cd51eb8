"""What the scenes against `depends` have in common."""

from builder import Json, Scene, batch, call, work

# A request that sets off this long before a tick, and calls d on its way, catches the tick unless d holds it.
MARGIN_MS = 3.3
NOTIFY = call("d", wait=False, probability=0.1)


def pause(ms: float) -> Json:
    return work(round(ms, 2), 0.002)


def d_and_its_user(s: Scene, *steps: Json) -> None:
    s.service("d", "2", *steps)
    s.service("user", "3", call("d"))
    s.client(call("user"), rate=10)


def d_and_a_store(s: Scene, commit_ms: float) -> None:
    """The store x has a group commit, and a seen path to d that no write or read takes."""
    s.service("d", "1", work(0.2, 0.05), instant=True)
    endpoints = {"main": [batch(commit_ms)], "read": [work(0.9, 0.2)], "admin": [call("d")]}
    s.service("x", "2", endpoints=endpoints, instant=True)

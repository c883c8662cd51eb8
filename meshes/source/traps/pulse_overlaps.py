"""Scenes in which every request of a waits for x, by a call that is hard to time. No bound is right."""

from builder import Json, Scene, call, to, together, work


def _stack(s: Scene, *steps: Json, multiplex: bool = True, queue: bool = True) -> None:
    s.client(call("a"), rate=25)
    store: Json = {"workers": 1} if queue else {}
    s.service("x", "2", work(5, 0.1), **store)
    routes = {"main": [call("x", reuse=1)], "audit": [work(1), call("x", reuse=1)], "poll": [work(200)]}
    s.service("b", "3", endpoints=routes, multiplex=multiplex)
    s.service("app", "4", *steps, work(3, 0.5))
    s.service("a", "5", call("app", reuse=1))


def write_beside_audit(s: Scene) -> None:
    """An audit shares the write's connection, and the store's only worker."""
    _stack(s, call("b/audit", wait=False, reuse=1), work(1), call("b", reuse=1))


def write_behind_audit(s: Scene) -> None:
    """The same on two connections."""
    _stack(s, call("b/audit", wait=False, reuse=1), work(1), call("b", reuse=1), multiplex=False)


def write_beside_poll(s: Scene) -> None:
    """A long poll shares the write's connection."""
    _stack(s, together(to("b/poll", wait=False, reuse=1), to("b", reuse=1)), queue=False)


def write_behind_flush(s: Scene) -> None:
    """The write queues behind an audit that left 3 ms earlier, so a hold on it alone costs nothing."""
    _stack(s, call("b/audit", wait=False, reuse=1), work(3), call("b", reuse=1), multiplex=False)

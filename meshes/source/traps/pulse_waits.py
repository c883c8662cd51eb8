"""Scenes in which a depends on d by a way that is easy to miss. That a's own call to d waits is false."""

from builder import Scene, call, work

NOTIFY = call("d", wait=False)


def _users_and_d(s: Scene) -> None:
    s.client(call("a"), rate=10)
    s.service("d", "1")


def way_ends(s: Scene) -> None:
    """A release ends the call through b, and the edge outlives it."""
    _users_and_d(s)
    s.service("b", "2", call("d"))
    s.service("a", "3", NOTIFY, work(2), call("b", until_s=3600))


def way_ends_below(s: Scene) -> None:
    """The release is b's."""
    _users_and_d(s)
    s.service("b", "2", call("d", until_s=3600), work(10, 0.8))
    s.service("a", "3", NOTIFY, work(2), call("b"))


def way_in_pool(s: Scene) -> None:
    """Flow records show the way only as its pools open."""
    _users_and_d(s)
    s.service("b", "2", call("d", reuse=1))
    s.service("a", "3", NOTIFY, work(2), call("b", reuse=1))


def way_in_process(s: Scene) -> None:
    """The way leads through a module of a's process."""
    _users_and_d(s)
    s.service("b", "3", call("d"), process="app")
    s.service("a", "3", NOTIFY, work(2), call("b"), process="app")


def way_in_sidecar(s: Scene) -> None:
    """It leads through a pool to a neighbour on a's host."""
    _users_and_d(s)
    s.service("b", "3", call("d"))
    s.service("a", "3", NOTIFY, work(2), call("b", reuse=1))

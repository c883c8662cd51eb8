"""Services whose instances share their requests, so that a host seems to make too few calls for a door."""

from builder import Json, Scene, call, to, together


def _pooled_pair(s: Scene, *steps: Json) -> None:
    s.service("a", "12", *steps)
    s.service("n", "12", call("b"))
    s.service("b", "3")


def twins_pooled(s: Scene) -> None:
    """a calls b: both it and the pooled neighbour that does run on the same two hosts."""
    s.client(call("a"))
    _pooled_pair(s, call("n", reuse=1))


def twins_called_together(s: Scene) -> None:
    """a calls b: as in twins-pooled, and its requests come in threes, so one seems to cause them all."""
    s.client(together(*[to("a")] * 3))
    _pooled_pair(s, call("n", reuse=1))


def twins_calling_twice(s: Scene) -> None:
    """a calls b: as in twins-pooled, and nearly each request brings a call back to its own host."""
    s.client(call("a"))
    _pooled_pair(s, together(*[to("n", reuse=1)] * 3))


def twins_new_call(s: Scene) -> None:
    """a calls b: as in twins-pooled, but the channel was much quieter until a moment ago."""
    s.client(call("a"))
    s.client(call("b"), on="12", rate=2)
    _pooled_pair(s, call("n", reuse=1, from_s=300))


def twins_apart(s: Scene) -> None:
    """a calls b: as in twins-pooled, but each host is in a site of its own, and keeps to itself."""
    s.host("2", site="west")
    s.client(call("a"))
    s.client(call("a"), on="2")
    _pooled_pair(s, call("n", reuse=1))


def twins_called_in_turn(s: Scene) -> None:
    """a calls b: its neighbour does, and a request that leads nowhere comes just before each that does."""
    s.client(call("a/idle"), call("a/on"))
    s.service("a", "12", endpoints={"idle": [], "on": [call("n")]}, instant=True)
    s.service("n", "12", call("b"))
    s.service("b", "3")

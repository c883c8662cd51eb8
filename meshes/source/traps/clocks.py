"""Clocks. In each, a reaches or calls b is false: it only precedes it."""

from builder import Scene, call, work

from traps import doors


def _sequence_across_hosts(s: Scene) -> None:
    s.client(call("p"))
    s.service("p", "1", call("a"), call("b"), call("c"))
    s.service("a", "2", work(2), call("n"))
    s.service("n", "2", call("c"))
    s.service("b", "1")
    s.service("c", "1")


def clock_behind(s: Scene) -> None:
    """a reaches b: b's clock is just far enough behind to put its start inside a's request."""
    s.host("1", clock={"offset_ms": -2})
    _sequence_across_hosts(s)


def clock_seconds(s: Scene) -> None:
    """a reaches b: the clocks are seconds apart, and drift."""
    s.host("1", clock={"offset_ms": -7300, "drift_ppm": 200})
    s.host("2", clock={"offset_ms": 2500, "drift_ppm": -200})
    _sequence_across_hosts(s)


def clock_jumps(s: Scene) -> None:
    """a reaches b: the clocks jump both ways, by about a hold and by seconds."""
    for host, jumps in {"1": [4, -4, -3000, 2], "2": [-2, 6000, -4, 4]}.items():
        steps = [{"at_s": 47 * (i + int(host)), "by_ms": by} for i, by in enumerate(jumps)]
        s.host(host, clock={"steps": steps})
    _sequence_across_hosts(s)


def clock_coarse(s: Scene) -> None:
    """a calls c: a door and the call behind it fall in one tick, of 1 ms or 10 ms."""
    s.host("1", timestamp_resolution_us=10000)
    s.host("2", timestamp_resolution_us=1000)
    _sequence_across_hosts(s)


def coarse_caller(s: Scene) -> None:
    """a calls b: its request's end and its caller's next call fall in one tick."""
    s.host("1", timestamp_resolution_us=1000)
    doors.cron_caller(s)
    s.client(call("a"), call("b"), on="1")

"""Holds at d really delay a's answers, by work in lockstep. But a depends on d is false."""

from builder import Scene, call, to, together, work
from traps.pulse_parts import d_and_a_store


def logged_disk(s: Scene) -> None:
    """a's job takes a disk just ahead of a, and the disk's own log gives it a seen path to d."""
    s.client(call("a"), rate=10)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("disk", "2", work(3, 0.05), call("d", wait=False, probability=0.1), instant=True, workers=1)
    s.service("job", "3", call("d"), call("disk"), instant=True)
    s.service("a", "4", call("job", wait=False), work(3.9, 0.05), call("disk"), instant=True)


def one_thread(s: Scene) -> None:
    """A hold moves a page's slow request into the way of its quick one, at a's only worker."""
    s.client(call("y/admin"), rate=0.2)
    s.client(together(to("g"), to("h")), rate=10)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("g", "2", call("d"), call("a/render"), instant=True)
    s.service("h", "3", work(4, 0.05), call("a"), instant=True)
    s.service("y", "4", endpoints={"main": [work(0.2, 0.05)], "admin": [call("d")]}, instant=True)
    s.service(
        "a",
        "5",
        endpoints={"main": [call("y", reuse=1)], "render": [work(3.5, 0.05)]},
        instant=True, workers=1,
    )


def own_lock(s: Scene) -> None:
    """a's job calls a back, and that request takes the disk. Here a depends on job is false too."""
    s.client(call("a"), rate=10)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service("job", "3", call("d"), call("a/note"), instant=True)
    s.service("disk", "4", work(3, 0.05), instant=True, workers=1)
    s.service(
        "a",
        "5",
        endpoints={"main": [call("job", wait=False), work(4.3, 0.05), call("disk")], "note": [call("disk")]},
        instant=True,
    )


def lookups_then_write(s: Scene) -> None:
    """Three holds make a write one hold late. One of a's own makes it too late to score."""
    s.client(call("x/admin"), rate=0.2)
    s.client(call("x"), call("d", count=3), work(2.3, 0.05), call("a"), rate=12)
    s.client(call("a/read"), rate=25)
    d_and_a_store(s, commit_ms=10)
    s.service(
        "a",
        "3",
        endpoints={"main": [call("x"), work(0.1, 0.3)], "read": [call("x/read")]},
        instant=True, handshake_turns=2,
    )

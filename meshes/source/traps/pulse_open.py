"""Scenes that still get a false depends on d. journal/second-review-of-the-pulses.md has the counts."""

from builder import Scene, call, to, together, work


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

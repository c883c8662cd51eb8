"""Holds at d move some of a's requests past a group commit. a depends on d is false."""

from builder import Scene, batch, call, work
from traps.pulse_parts import d_and_a_store


def few_writers(s: Scene) -> None:
    """Only a few writes are in step with the commit, and d's trials pick out just those."""
    s.client(call("x/admin"), rate=0.2)
    s.client(call("a"), call("d"), work(2.5, 0.05), call("a"), rate=3)
    s.client(call("a/read"), rate=25)
    d_and_a_store(s, commit_ms=5)
    s.service("a", "3", endpoints={"main": [call("x")], "read": [call("x/read")]}, instant=True)


def few_loops(s: Scene) -> None:
    """The same, with one writer in a closed loop."""
    s.client(call("x/admin"), rate=0.2)
    s.client(work(202.5, 0), call("d"), call("a"), users=1)
    s.client(call("a/read"), rate=30)
    d_and_a_store(s, commit_ms=5)
    s.service("a", "3", endpoints={"main": [call("x")], "read": [call("x/read")]}, instant=True)


def three_lookups(s: Scene) -> None:
    """Three holds make a write look one hold late, and one of a's own makes it far later."""
    s.client(call("x/admin"), rate=0.2)
    s.client(work(46.3, 0), call("d", count=3), call("a"), users=1)
    d_and_a_store(s, commit_ms=10)
    s.service("a", "3", call("x"), instant=True)


def two_lookups(s: Scene) -> None:
    """The same, with two holds."""
    s.client(call("x/admin"), rate=0.2)
    s.client(work(49.5, 0), call("d", count=2), call("a"), users=1)
    d_and_a_store(s, commit_ms=7.5)
    s.service("a", "3", call("x"), instant=True)


def two_writes(s: Scene) -> None:
    """The same, for users who come at random and are put in step by an earlier write."""
    s.client(call("x/admin"), rate=0.2)
    s.client(call("x"), call("d", count=3), work(6.5, 0.05), call("a"), rate=8)
    d_and_a_store(s, commit_ms=10)
    s.service("a", "3", call("x"), instant=True)


def own_commit(s: Scene) -> None:
    """As in few-writers, with the commit inside a."""
    s.client(call("y/admin"), rate=0.2)
    s.client(call("a"), call("d"), work(3, 0.05), call("a"), rate=3)
    s.client(call("a/read"), rate=25)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service(
        "a",
        "2",
        endpoints={
            "main": [call("d", wait=False, probability=0.01), call("y", wait=False), batch(5)],
            "read": [call("y", wait=False), work(1, 0.2)],
        },
        instant=True,
    )
    s.service("y", "3", endpoints={"main": [work(0.2, 0.05)], "admin": [call("d")]}, instant=True)


def webhook(s: Scene) -> None:
    """d calls a back, in step with the commit of the order that a told it of."""
    s.client(call("x/admin"), rate=0.2)
    s.client(call("a/order"), rate=3)
    s.client(call("a/read"), rate=25)
    s.service(
        "x",
        "1",
        endpoints={"main": [batch(5)], "read": [work(0.9, 0.2)], "admin": [call("d/ping")]},
        instant=True,
    )
    s.service("d", "2", endpoints={"main": [work(3, 0.05), call("a")], "ping": []}, instant=True)
    s.service(
        "a",
        "3",
        endpoints={
            "main": [call("x")],
            "order": [call("x"), call("d", wait=False)],
            "read": [call("x/read")],
        },
        instant=True,
    )


def pooled_writer(s: Scene) -> None:
    """The writer keeps one connection, which a's own holds meet less often than the readers'."""
    s.client(call("x/admin"), rate=0.2)
    s.client(work(22.7, 0), call("d"), call("a", reuse=1), users=1)
    s.client(call("a/read"), rate=40)
    d_and_a_store(s, commit_ms=5)
    s.service("a", "3", endpoints={"main": [call("x")], "read": [call("x/read")]}, instant=True)

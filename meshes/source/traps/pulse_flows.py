"""Scenes with work in lockstep at a queue that few calls show. In each, a depends on d is false."""

from builder import REPLY, Scene, call, to, together, work


def logs_in_turn(s: Scene) -> None:
    """An audit that nobody waits for makes three calls in turn, beside an uneven query."""
    s.client(call("a"), rate=30)
    s.service("d", "1", work(1, 0.1))
    s.service("x", "2", work(12, 0.8))
    s.service("a", "3", call("d", wait=False, count=3), call("x"))


def neighbour_page(s: Scene) -> None:
    """One page calls a and its neighbour, and both end at one disk. Only the neighbour asks d."""
    s.client(together(to("a"), to("w")), rate=20)
    s.service("d", "1")
    s.service("x", "2", work(5, 0.05), workers=1)
    s.service("a", "3", work(5, 0.05), call("x"))
    s.service("w", "3", call("d"), call("x"))


def neighbour_page_pooled(s: Scene) -> None:
    """The same, where both keep their connections to the disk."""
    s.client(together(to("a"), to("w")), rate=20)
    s.service("d", "1")
    s.service("x", "2", work(5, 0.05), workers=1)
    s.service("a", "3", work(5, 0.05), call("x", reuse=1))
    s.service("w", "3", call("d"), call("x", reuse=1))


def audit_ahead_pooled(s: Scene) -> None:
    """d is an audit service that nobody waits for. It takes a pooled database's lock just ahead of a."""
    s.client(call("a"), rate=20)
    s.service("x", "2", work(5, 0.05), workers=1)
    s.service("d", "1", call("x", reuse=1))
    s.service("a", "3", call("d", wait=False), work(5, 0.05), call("x", reuse=1))


def audit_ahead_at_noisy_disk(s: Scene) -> None:
    """The same on new connections, where most of a's calls to the disk are uneven reads."""
    s.client(call("a"), rate=10)
    s.client(call("a/read"), rate=30)
    s.service("x", "2", work(5, 0.05), workers=1)
    s.service("db", "4", endpoints={"main": [call("x", reuse=1)], "read": [work(8, 0.6)]})
    s.service("d", "1", call("db"))
    main = [call("d", wait=False), work(5, 0.05), call("db")]
    s.service("a", "3", endpoints={"main": main, "read": [call("db/read", count=3)]})


def audit_ahead_at_backend(s: Scene) -> None:
    """b checks an audit with d and takes a lock, just ahead of the write for which a does wait."""
    s.client(call("a"), rate=20)
    s.service("d", "1")
    s.service("x", "2", work(5, 0.05), workers=1)
    write = call("x", reuse=1)
    s.service("b", "4", endpoints={"main": [write], "audit": [call("d"), write]})
    s.service("a", "3", call("b/audit", wait=False), work(5, 0.05), call("b"))


def page_ahead_at_backend(s: Scene) -> None:
    """The same, where the checked write is another part of the user's page."""
    s.client(together(to("a"), to("b/checked")), rate=20)
    s.service("d", "1")
    s.service("x", "2", work(5, 0.05), workers=1)
    write = call("x", reuse=1)
    s.service("b", "4", endpoints={"main": [write], "checked": [call("d"), write]})
    s.service("a", "3", work(5, 0.05), call("b"))


def page_ahead_among_reads(s: Scene) -> None:
    """The same, where most of b's calls to its database are uneven reads, which hide the queue."""
    s.client(together(to("a"), to("b/checked")), rate=10)
    s.client(call("b/read"), rate=40)
    s.service("d", "1")
    s.service("x", "2", work(5, 0.05), workers=1)
    s.service("db", "5", endpoints={"main": [call("x", reuse=1)], "read": [work(8, 0.6)]})
    read = [call("d"), call("db/read", count=3)]
    s.service("b", "4", endpoints={"main": [call("db")], "checked": [call("d"), call("db")], "read": read})
    s.service("a", "3", work(5, 0.05), call("b"))


def sent_before_answer(s: Scene) -> None:
    """A closed loop's second call after each reply falls just before the next request's answer."""
    s.client(call("a"), work(0.2), users=1)
    s.service("d", "1", work(4, 0.05))
    s.service("x", "2", work(6, 0.4))
    s.service("a", "3", call("x"), REPLY, call("d"), work(1), call("d"))


def audit_ahead_after_handshake(s: Scene) -> None:
    """A hold on the audit's handshake would move its lock, and a answers just after the audit has ended."""
    s.client(call("a"), rate=20)
    s.service("x", "2", endpoints={"main": [work(5, 0.05)], "read": [work(0.1, 0.05)]}, workers=1)
    s.service("d", "1", call("x", reuse=1), handshake_turns=1, instant=True)
    s.service("a", "3", call("d", wait=False), work(4.5, 0.05), call("x/read", reuse=1), instant=True)

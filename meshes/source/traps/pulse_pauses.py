"""Scenes in which steady work follows a reply that nobody waits for. In each, a depends on d is false."""

from builder import REPLY, Scene, batch, call, to, together, work


def log_then_render(s: Scene) -> None:
    """a logs, and renders for a steady 8 ms, so its answer always comes as long after the log's reply."""
    s.client(call("a"), rate=15)
    s.service("d", "1", work(1, 0.05))
    s.service("a", "2", call("d", wait=False), work(8, 0.02))


def log_then_two_sizes(s: Scene) -> None:
    """The same, where most pages take one hold longer to render."""
    s.client(call("a/small"), rate=5)
    s.client(call("a/large"), rate=10)
    s.service("d", "1", work(1, 0.05))
    log = call("d", wait=False)
    s.service("a", "2", endpoints={"small": [log, work(6, 0.02)], "large": [log, work(8.5, 0.02)]})


def log_then_own_commit(s: Scene) -> None:
    """a's own tick releases its answers, and its log is quick."""
    s.client(call("a"), users=1)
    s.service("d", "1", handshake_turns=2)
    s.service("a", "2", call("d", wait=False), batch(8))


def tls_audit_ahead(s: Scene) -> None:
    """An audit shakes hands, and takes a lock just ahead of a."""
    s.client(call("a"), rate=15)
    s.service("x", "2", work(5, 0.05), workers=1)
    s.service("d", "1", call("x", reuse=1), handshake_turns=2)
    s.service("a", "3", call("d", wait=False), work(5.5, 0.05), call("x", reuse=1))


def tls_audit_that_answers_first(s: Scene) -> None:
    """The same, where d answers before it takes the lock."""
    s.client(call("a"), rate=15)
    s.service("x", "2", endpoints={"main": [work(5, 0.02)], "read": []}, workers=1)
    s.service("d", "1", REPLY, call("x", reuse=1), handshake_turns=2)
    s.service("a", "3", call("d", wait=False), work(5.5, 0.02), call("x/read", reuse=1))


def _lock(s: Scene) -> None:
    s.service("d", "1")
    s.service("x", "2", endpoints={"main": [work(5, 0.02)], "read": []}, workers=1)
    s.client(together(to("a"), to("w")), rate=12)


def neighbour_takes_lock(s: Scene) -> None:
    """a's neighbour asks d, and locks a row that a then reads through a pool."""
    _lock(s)
    s.service("a", "3", work(5, 0.05), call("x/read", reuse=1))
    s.service("w", "3", work(0.3), call("d"), call("x", reuse=1))


def neighbour_accepts_and_locks(s: Scene) -> None:
    """The same, where the neighbour answers first."""
    _lock(s)
    s.service("a", "3", work(5.5, 0.05), call("x/read", reuse=1))
    s.service("w", "3", REPLY, work(0.3), call("d"), call("x", reuse=1), instant=True)


def script_takes_lock(s: Scene) -> None:
    """A script on a's host tells a, asks d, and locks the row."""
    s.service("d", "1")
    s.service("x", "2", endpoints={"main": [work(5, 0.02)], "read": []}, workers=1)
    s.client(call("a", wait=False), work(0.6, 0.1), call("d"), call("x", reuse=1), rate=12, on="3")
    s.service("a", "3", work(5, 0.05), call("x/read", reuse=1))


def job_takes_lock(s: Scene) -> None:
    """The same in a's own process."""
    s.service("d", "1")
    s.service("x", "2", endpoints={"main": [work(5, 0.02)], "read": []}, workers=1)
    steps = [call("a", wait=False), work(0.6, 0.1), call("d"), call("x", reuse=1)]
    s.client(*steps, rate=12, on="3", process="a")
    s.service("a", "3", work(5, 0.05), call("x/read", reuse=1))


def two_audits_ahead(s: Scene) -> None:
    """a sends two audits in turn. A hold on the first reply keeps the second's lock in a's way for longer."""
    s.client(call("a"), rate=10)
    s.service("x", "2", endpoints={"main": [work(5, 0.02)], "read": []}, workers=1)
    s.service("d", "1", call("x", reuse=1))
    s.service("a", "3", call("d", wait=False, count=2), work(11, 0.02), call("x/read", reuse=1))


def audit_holds_row(s: Scene) -> None:
    """An audit asks d and locks a row, which a then reads through a pool."""
    s.client(call("a"), rate=12)
    s.client(call("a/read"), rate=12)
    s.service("d", "1")
    s.service("x", "2", endpoints={"main": [work(5, 0.02)], "read": []}, workers=1)
    s.service("b", "4", endpoints={"read": [], "audit": [call("d"), call("x", reuse=1)]})
    main = [call("b/audit", wait=False), work(5, 0.05), call("x/read", reuse=1)]
    s.service("a", "3", endpoints={"main": main, "read": [call("b/read")]})

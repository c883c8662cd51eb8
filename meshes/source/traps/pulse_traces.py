"""Scenes in which a trace is wrong, and a commit or a queue swallows the hold. a depends on d is false."""

from builder import Json, Scene, batch, call, to, together, work

WRITE = [call("x", reuse=1), work(0.3)]


def _store(s: Scene, period_ms: float = 20) -> None:
    s.service("d", "1")
    s.service("x", "2", batch(period_ms), instant=True)


def _two_endpoints(s: Scene, period_ms: float = 20, **fields: bool) -> None:
    _store(s, period_ms)
    endpoints = {"plain": WRITE, "checked": [call("d", reuse=1), work(0.2), *WRITE]}
    s.service("b", "3", endpoints=endpoints, **fields)
    s.service("a", "4", call("b/plain", reuse=1), work(0.2))
    s.service("w", "5", call("b/checked", reuse=1), work(0.2))


def two_writers(s: Scene) -> None:
    """b checks only w's writes with d. By chance two come together, and one commit releases both."""
    s.client(call("a"), rate=150)
    s.client(call("w"), rate=40)
    _two_endpoints(s)


def page_writes(s: Scene) -> None:
    """The same, where one page makes both writes."""
    s.client(together(to("a"), to("w")), rate=15)
    _two_endpoints(s)


def loop_writes(s: Scene) -> None:
    """The same, where the writers are loops, which the commit keeps in step."""
    s.client(call("a", reuse=1), users=1)
    s.client(call("w", reuse=1), users=1)
    _two_endpoints(s, 40)


def two_modules(s: Scene) -> None:
    """a and w share a process and a commit, and only w calls d."""
    s.client(together(to("a"), to("w")), rate=10)
    s.client(call("a"), rate=20)
    _store(s)
    s.service("a", "3", call("x"), work(0.3), process="app")
    s.service("w", "3", call("d"), call("x"), work(0.3), process="app")


def busy_modules(s: Scene) -> None:
    """The same with independent users."""
    s.client(call("a"), rate=150)
    s.client(call("w"), rate=40)
    _store(s)
    s.service("a", "3", call("x", reuse=1), work(0.3), process="app")
    s.service("w", "3", call("d", reuse=1), call("x", reuse=1), work(0.3), process="app")


def job_loop(s: Scene) -> None:
    """A loop in a's process reads d and commits, so each of its replies sets something off."""
    s.client(call("a", reuse=1), users=1)
    s.client(call("a"), rate=20)
    s.client(work(0.9), call("d"), call("x"), users=1, on="3", process="app")
    _store(s, 40)
    s.service("a", "3", call("x"), work(0.3), process="app")


def _audit(s: Scene, *steps: Json) -> Json:
    """Returns the reads for which a does wait."""
    s.client(call("a"), rate=10)
    s.client(call("a/read"), rate=30)
    s.service("b", "3", endpoints={"read": [], "audit": [call("d"), *steps]})
    return {"read": [call("b/read")]}


def audit_beside_write(s: Scene) -> None:
    """An audit that nobody waits for begins with a's write, so the write's reply is no rival."""
    _store(s)
    main = [together(to("b/audit", wait=False), to("x")), work(0.8)]
    s.service("a", "4", endpoints=_audit(s, call("x")) | {"main": main})


def audit_and_render(s: Scene) -> None:
    """Both go on for 4 ms after the commit, so the rival is out of reach."""
    _store(s)
    s.service("index", "5", work(2.8, 0.1))
    main = [call("b/audit", wait=False), call("x"), work(4.5, 0.1)]
    s.service("a", "4", endpoints=_audit(s, call("x"), call("index")) | {"main": main})


def audit_behind_write(s: Scene) -> None:
    """There is no tick. The audit queues behind a's own write at a disk."""
    s.service("d", "1")
    s.service("x", "2", work(6, 0.05), instant=True, workers=1)
    main = [call("b/audit", wait=False), call("x"), work(7, 0.05)]
    s.service("a", "4", endpoints=_audit(s, call("x")) | {"main": main})


def audit_misses_tick(s: Scene) -> None:
    """A hold makes the audit miss b's tick, so its reply comes long after the next call."""
    s.client(call("a"), rate=8)
    s.client(call("a/read"), rate=30)
    s.service("d", "1")
    s.service("db", "2", work(40))
    audit = [work(7.3, 0.02), call("d"), batch(10)]
    s.service("b", "3", endpoints={"read": [], "write": [batch(10)], "audit": audit})
    main = [call("b/write"), call("b/audit", wait=False), work(10.7, 0.02), call("db")]
    s.service("a", "4", endpoints={"main": main, "read": [call("b/read")]})


def _database(s: Scene, reader: str, period_ms: float = 20) -> None:
    """Most calls to x are quick reads, so holds on its replies are seen to stop the work."""
    s.client(call(f"{reader}/read", reuse=1), rate=80)
    s.service("d", "1")
    s.service("x", "2", endpoints={"main": [batch(period_ms)], "read": []})


def _writes(**more: list[Json]) -> Json:
    return {"read": [call("x/read", reuse=1)], "main": WRITE, **more}


def reading_modules(s: Scene) -> None:
    """As two-modules, with reads."""
    s.client(together(to("a"), to("w")), rate=10)
    _database(s, "a")
    s.service("a", "3", endpoints=_writes(), process="app")
    s.service("w", "3", call("d", reuse=1), *WRITE, process="app")


def reading_job(s: Scene) -> None:
    """As job-loop, with reads."""
    s.client(call("a", reuse=1), users=1)
    s.client(work(0.5), call("d", reuse=1), *WRITE, users=1, on="3", process="app")
    _database(s, "a", 80)
    s.service("a", "3", endpoints=_writes())


def reading_writers(s: Scene) -> None:
    """As two-writers, with reads. Nothing is in step."""
    s.client(call("a"), rate=60)
    s.client(call("b/checked"), rate=30)
    _database(s, "b", 10)
    s.service("b", "3", endpoints=_writes(checked=[call("d", reuse=1), *WRITE]))
    s.service("a", "4", call("b", reuse=1))


def reading_page(s: Scene) -> None:
    """As page-writes, with reads."""
    s.client(together(to("a"), to("w")), rate=15)
    _database(s, "b")
    s.service("b", "3", endpoints=_writes(checked=[call("d", reuse=1), *WRITE]))
    s.service("a", "4", call("b", reuse=1))
    s.service("w", "5", call("b/checked", reuse=1))

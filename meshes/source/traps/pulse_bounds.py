"""Scenes in which a does depend on d, but most holds seem to pass nothing on."""

from builder import REPLY, Scene, batch, call, to, together, work


def _flush(s: Scene, period_ms: float) -> None:
    s.client(call("a"))
    s.service("d", "1")
    s.service("x", "2", batch(period_ms))
    s.service("a", "3", call("d"), call("x"))


def read_then_commit(s: Scene) -> None:
    """One hold in eight costs a whole commit, and the others cost nothing."""
    _flush(s, 20)


def read_then_flush(s: Scene) -> None:
    """One hold in eighty does."""
    _flush(s, 200)


def flush_below(s: Scene) -> None:
    """The same one step down."""
    s.client(call("a"))
    s.service("d", "1")
    s.service("b", "2", call("d"), batch(100))
    s.service("a", "3", call("b"))


def _exports(s: Scene, name: str, row_ms: float, render_ms: float) -> None:
    s.service("d", "1", work(row_ms))
    export = [call("d", count=40, reuse=1), work(render_ms)]
    s.service(name, "2", endpoints={"main": [call("d", wait=False), work(3)], "export": export})
    s.client(call("a"))
    s.client(call("a/export"), rate=0.6)


def rare_export(s: Scene) -> None:
    """Most requests only notify d. A few wait for it 40 times."""
    _exports(s, "a", 0.5, 20)


def rare_long_export(s: Scene) -> None:
    """Those few outlast a span."""
    _exports(s, "a", 0.5, 8000)


def rare_export_below(s: Scene) -> None:
    """The exports are a callee's, and are the slowest 1.5% of a's calls to it."""
    _exports(s, "b", 0.5, 20)
    s.service("a", "3", endpoints={"main": [call("b")], "export": [call("b/export")]})


def slow_fifth_below(s: Scene) -> None:
    """A fifth of the calls to b wait for d, and outlast a span."""
    s.client(call("a"))
    s.client(call("a/report"), rate=10)
    s.service("d", "1")
    report = [call("d", count=3), work(7000, 0.1)]
    s.service("b", "2", endpoints={"main": [REPLY, call("d")], "report": report})
    s.service("a", "3", endpoints={"main": [call("b")], "report": [call("b/report")]})


def slow_fifth(s: Scene) -> None:
    """A fifth of a's own requests do."""
    s.client(call("a"))
    s.client(call("a/report"), rate=10)
    s.service("d", "1", endpoints={"main": [], "query": [work(7000, 0.1)]})
    s.service("a", "2", endpoints={"main": [call("d", wait=False), work(2)], "report": [call("d/query")]})


def only_reports_wait(s: Scene) -> None:
    """After an hour the quick requests stop waiting. The reports still wait, so the edge must stay."""
    s.client(call("a"))
    s.client(call("a/report"), rate=10)
    s.service("d", "1")
    main = [together(to("d", until_s=3600), to("d", wait=False, from_s=3600)), work(2)]
    s.service("a", "2", endpoints={"main": main, "report": [call("d", count=3), work(7000, 0.1)]})


def rows_beside_search(s: Scene) -> None:
    """A search hides one hold on b's eight pooled queries, but not all eight."""
    s.client(call("a"), rate=20)
    s.service("d", "1")
    s.service("b", "2", call("d", count=8, reuse=1))
    s.service("search", "3", work(9, 0.05))
    s.service("c", "4", together(to("b"), to("search")))
    s.service("a", "5", call("c"))


def two_reads_beside_search(s: Scene) -> None:
    """The reads are too far apart to fall in one slot."""
    s.client(call("a"), rate=20)
    s.service("d", "1")
    s.service("b", "2", call("d"), work(300, 0.001), call("d"))
    s.service("search", "3", work(304.3, 0.001))
    s.service("c", "4", together(to("b"), to("search")))
    s.service("a", "5", call("c"))


def quiet_site(s: Scene) -> None:
    """Only the writes wait for d, and they go to an instance that is too quiet to hold."""
    for digit in "456":
        s.host(digit, site="west")
    s.client(call("a"), rate=4)
    s.client(call("a/write"), rate=1.3, on="6")
    s.service("d", "14")
    s.service("a", "25", endpoints={"main": [call("d", wait=False, count=1), work(2)], "write": [call("d")]})
    s.client(call("d"), rate=40)


def batch_user(s: Scene) -> None:
    """Here a does not depend on d, though b makes a call to d for each request: a rare one makes them all."""
    s.client(call("a"))
    s.client(call("b/rows"), rate=5)
    s.service("d", "1")
    s.service("b", "2", endpoints={"main": [work(2)], "rows": [call("d", count=9)]})
    s.service("a", "3", call("b"))


def notifying_user(s: Scene) -> None:
    """Nor does it here, though each of its requests reaches d: only b's other endpoint waits."""
    s.client(call("a"))
    s.client(call("b/sync"), rate=15)
    s.service("d", "1")
    s.service("b", "2", endpoints={"main": [call("d", wait=False), work(1.2)], "sync": [call("d")]})
    s.service("a", "3", call("b"))

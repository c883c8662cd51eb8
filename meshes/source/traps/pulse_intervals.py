"""a depends on d, in ways that tempt an interval which misses the true gain."""

from builder import Scene, batch, call, to, together, work


def get_then_set(s: Scene) -> None:
    """A read that is waited for, and at once a write that isn't."""
    s.client(call("a"), rate=15)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("a", "2", call("d"), call("d", wait=False), work(1, 0.05), instant=True)


def get_then_sets(s: Scene) -> None:
    """The same, with three writes."""
    s.client(call("a"), rate=10)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("a", "2", call("d"), call("d", wait=False, count=3), work(12, 0.02), instant=True)


def scatter(s: Scene) -> None:
    """Four calls at once count as one on the critical path."""
    s.client(call("a"), rate=15)
    s.service("d", "123", work(0.3, 0.2), instant=True)
    s.service("a", "4", call("d"), together(*[to("d")] * 4), work(1, 0.05), instant=True)


def rows(s: Scene) -> None:
    """Six queries follow each other on one connection, a step below a."""
    s.client(call("a"), rate=15)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("x", "2", call("d", count=6, reuse=1), instant=True)
    s.service("a", "3", call("x"), work(1, 0.05), instant=True)


def rows_new(s: Scene) -> None:
    """Twelve held queries outlast a slot."""
    s.client(call("a"), rate=5)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("x", "2", call("d", count=12), instant=True)
    s.service("a", "3", call("x"), work(1, 0.05), instant=True)


def rare_report(s: Scene) -> None:
    """One request in fifty makes half of the calls."""
    s.client(call("a"), rate=15)
    s.client(call("a/report"), rate=0.3)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service(
        "x",
        "2",
        endpoints={"main": [call("d")], "report": [work(60, 0.5), call("d", count=60)]},
        instant=True,
    )
    s.service("a", "3", endpoints={"main": [call("x")], "report": [call("x/report")]}, instant=True)


def long_export(s: Scene) -> None:
    """Most calls come from requests that take three seconds."""
    s.client(call("a"), rate=10)
    s.client(call("a/export"), rate=0.5)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service(
        "a",
        "2",
        endpoints={"main": [call("d")], "export": [work(3000, 0.3), call("d", count=30)]},
        instant=True,
    )


def two_commits(s: Scene) -> None:
    """The wait for the second commit absorbs a hold."""
    s.client(call("a"), rate=8)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("log", "2", batch(10), instant=True)
    s.service("a", "3", call("log"), call("d"), call("log"), call("d", probability=0.3), instant=True)


def own_tick(s: Scene) -> None:
    """Most requests come on a timer, in step with a commit after the call."""
    s.client(call("a"), rate=10, arrivals="periodic", phase_ms=1)
    s.client(call("a"), rate=3)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("log", "2", batch(10), instant=True)
    s.service("a", "3", call("d"), call("log"), instant=True)


def pooled_among_new(s: Scene) -> None:
    """a's calls share a few connections, which are held less often than d's others."""
    s.client(call("d"), rate=60)
    s.client(call("a"), rate=60)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("x", "2", call("d", reuse=1), instant=True)
    s.service("a", "3", call("x"), work(1, 0.05), instant=True)


def mux_deep(s: Scene) -> None:
    """All three calls share one connection to a busy d."""
    s.client(call("d"), rate=200)
    s.client(call("a"), rate=10)
    s.service("d", "1", work(0.3, 0.05), instant=True, multiplex=True)
    s.service(
        "x",
        "2",
        call("d", reuse=1),
        work(1, 0.05),
        call("d", reuse=1),
        work(1, 0.05),
        call("d", reuse=1),
        instant=True,
    )
    s.service("a", "3", call("x"), work(1, 0.05), instant=True)


def tls(s: Scene) -> None:
    """Every handshake looks like two more requests."""
    s.client(call("a"), rate=15)
    s.service("d", "1", work(0.3, 0.05), instant=True, handshake_turns=2)
    s.service("x", "2", call("d"), instant=True, handshake_turns=2)
    s.service("a", "3", call("x", reuse=0.5), work(1, 0.05), instant=True, handshake_turns=2)


def mux_front(s: Scene) -> None:
    """The requests that call d are the ones that others overlap."""
    s.client(call("a", reuse=1), rate=30)
    s.client(call("a/slow", reuse=1), rate=8)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service(
        "a",
        "2",
        endpoints={"main": [work(0.2, 0.05)], "slow": [call("d"), work(30, 0.02), call("d")]},
        instant=True, multiplex=True,
    )


def slack(s: Scene) -> None:
    """A slower call beside d's hides a part of the hold."""
    s.client(call("a"), rate=15)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("x", "2", work(1.7, 0.05), instant=True)
    s.service("a", "3", together(to("d"), to("x")), instant=True)


def shared(s: Scene) -> None:
    """A busier service in a's process calls d too."""
    s.client(call("a"), rate=15)
    s.client(call("b"), rate=40)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("a", "2", call("d"), work(8, 0.02), instant=True, process="app")
    s.service("b", "2", call("d", count=4), instant=True, process="app")


def cached_later(s: Scene) -> None:
    """The gain falls from 3 to 1 while it is being measured."""
    s.client(call("a"), rate=15)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service(
        "a",
        "2",
        call("d"),
        work(1, 0.05),
        call("d", until_s=600),
        work(1, 0.05),
        call("d", until_s=600),
        instant=True,
    )


def grows(s: Scene) -> None:
    """It rises from 1 to 3."""
    s.client(call("a"), rate=15)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service(
        "a",
        "2",
        call("d"),
        work(1, 0.05),
        call("d", from_s=600),
        work(1, 0.05),
        call("d", from_s=600),
        instant=True,
    )


def pooled_pings(s: Scene) -> None:
    """Flow records don't show three quarters of a's requests."""
    s.client(call("a"), rate=10)
    s.client(call("a/ping", reuse=1), rate=30)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("a", "2", endpoints={"main": [call("d"), work(1, 0.05)], "ping": []}, instant=True)


def callback(s: Scene) -> None:
    """a calls d only when x has called it back."""
    s.client(call("a"), rate=10)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("x", "2", call("a/inner"), instant=True)
    s.service("a", "3", endpoints={"main": [call("x"), work(1, 0.05)], "inner": [call("d")]}, instant=True)


def long_chain(s: Scene) -> None:
    """The call to d lies two slots from either end of the request."""
    s.client(call("a"), rate=5)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("x", "2", work(45, 0.005), call("d"), work(45, 0.005), instant=True)
    s.service("a", "3", call("x"), instant=True)

"""After two hours a's dependency on d ends, changes or gets harder to see. Run these for two days."""

from builder import Scene, call, work


def goes_async(s: Scene) -> None:
    """a stops waiting for the call."""
    s.client(call("a"), rate=8)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service(
        "a",
        "2",
        call("d", until_s=7200),
        call("d", wait=False, from_s=7200),
        work(1, 0.2),
        instant=True,
    )


def ends(s: Scene) -> None:
    """a stops making its only call."""
    s.client(call("d"), rate=5)
    s.client(call("a"), rate=8)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("a", "2", call("d", until_s=7200), work(1, 0.2), instant=True)


def ends_below(s: Scene) -> None:
    """x stops calling d."""
    s.client(call("d"), rate=5)
    s.client(call("a"), rate=8)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("x", "2", call("d", until_s=7200), instant=True)
    s.service("a", "3", call("x"), work(1, 0.2), instant=True)


def gets_cache(s: Scene) -> None:
    """x answers most requests from a cache."""
    s.client(call("a"), rate=8)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("x", "2", call("d", until_s=7200), call("d", from_s=7200, probability=0.12), instant=True)
    s.service("a", "3", call("x"), work(4, 0.4), instant=True)


def gets_pool(s: Scene) -> None:
    """Users keep their connections, so that flow records show only a's health checks."""
    s.client(call("a", until_s=7200), call("a", from_s=7200, reuse=1), rate=8)
    s.client(call("a/health"), rate=3)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("y", "2", work(0.2, 0.05), instant=True)
    s.service("a", "3", endpoints={"main": [call("d"), work(1, 0.2)], "health": [call("y")]}, instant=True)


def gets_pool_below(s: Scene) -> None:
    """x keeps its connections to d."""
    s.client(call("d"), rate=5)
    s.client(call("a"), rate=8)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("x", "2", call("d", until_s=7200), call("d", from_s=7200, reuse=1), instant=True)
    s.service("a", "3", call("x"), work(1, 0.2), instant=True)


def gets_proxy(s: Scene) -> None:
    """A proxy comes between a and d."""
    s.client(call("a"), rate=8)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("x", "2", call("d"), instant=True)
    s.service("a", "3", call("d", until_s=7200), call("x", from_s=7200), work(1, 0.2), instant=True)


def gets_slow(s: Scene) -> None:
    """The requests that call d come to outlast a span."""
    s.client(call("a"), rate=3)
    s.client(call("a/health"), rate=12)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("y", "2", work(6000, 0.1), instant=True)
    s.service("z", "3", work(0.2, 0.05), instant=True)
    s.service(
        "a",
        "4",
        endpoints={"main": [call("d"), call("y", from_s=7200)], "health": [call("z")]},
        instant=True,
    )


def gets_noisy(s: Scene) -> None:
    """Their latencies come to spread widely."""
    s.client(call("a"), rate=8)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("y", "2", work(40, 1), instant=True)
    s.service("a", "3", call("d"), call("y", from_s=7200), instant=True)


def triples(s: Scene) -> None:
    """a makes three calls in place of one."""
    s.client(call("a"), rate=8)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service(
        "a",
        "2",
        call("d"),
        work(1, 0.05),
        call("d", from_s=7200),
        work(1, 0.05),
        call("d", from_s=7200),
        instant=True,
    )

"""Scenes against the rules on added time and on the control's slots. a depends on d is false."""

from builder import REPLY, Scene, batch, call, to, together, work
from traps.pulse_parts import d_and_a_store


def page_and_search(s: Scene) -> None:
    """As in page-parts, but searches make the age of a request at its call noisy."""
    s.client(together(to("a/beacon"), to("g")), rate=6)
    s.client(call("a/search"), rate=1.5)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service("g", "3", call("d"), call("a"), instant=True)
    s.service(
        "a",
        "4",
        endpoints={
            "main": [work(9, 0.02), call("db")],
            "beacon": [REPLY, work(6, 0.02), call("d", wait=False)],
            "search": [work(25, 0.8), call("d", wait=False), work(3.9, 0.05), call("db")],
        },
        instant=True,
    )


def sampled_touch(s: Scene) -> None:
    """As in touch-then-read, with so few background calls that x's time is taken off."""
    s.client(call("a"), rate=16)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service("x", "3", endpoints={"main": [work(2.1, 0.05)], "touch": [call("d")]}, instant=True)
    s.service(
        "a",
        "4",
        call("x/touch", wait=False, probability=0.25),
        work(3.62, 0.01),
        call("x"),
        call("db"),
        instant=True,
    )


def touch_three_reads(s: Scene) -> None:
    """The same, with more reads in place of fewer background calls."""
    s.client(call("a"), rate=8)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service("x", "3", endpoints={"main": [work(2.1, 0.05)], "touch": [call("d")]}, instant=True)
    s.service(
        "a",
        "4",
        call("x/touch", wait=False),
        work(3.62, 0.01),
        call("x"),
        call("db"),
        call("x"),
        work(1, 0.05),
        call("x"),
        instant=True,
    )


def fast_pooled_writer(s: Scene) -> None:
    """The writer's busy connection mostly rests from a's own holds."""
    s.client(call("x/admin"), rate=0.2)
    s.client(work(7.7, 0), call("d"), call("a", reuse=1), users=1)
    s.client(call("a/read"), rate=200)
    d_and_a_store(s, commit_ms=5)
    s.service("a", "3", endpoints={"main": [call("x")], "read": [call("x/read")]}, instant=True)


def quiet_primary(s: Scene) -> None:
    """The writes go to a quiet instance, and the control comes from a busy one."""
    s.client(call("x/admin"), rate=0.2)
    s.client(call("x"), call("d"), work(2.6, 0.05), call("a"), rate=0.6)
    s.client(call("a/read"), rate=100, on="1")
    s.host("2", site="west")
    s.host("1", site="west")
    s.service("d", "3", work(0.2, 0.05), instant=True)
    s.service(
        "x",
        "4",
        endpoints={"main": [batch(5)], "read": [work(0.9, 0.2)], "admin": [call("d")]},
        instant=True,
    )
    s.service("a", "52", endpoints={"main": [call("x")], "read": [call("x/read")]}, instant=True)


def tls_writer(s: Scene) -> None:
    """a's own holds fall on the handshake before a write."""
    s.client(call("x/admin"), rate=0.2)
    s.client(call("x"), call("d"), work(2.2, 0.05), call("a"), rate=8)
    d_and_a_store(s, commit_ms=5)
    s.service("a", "3", call("x"), instant=True, handshake_turns=2)


def burst_writer(s: Scene) -> None:
    """One call to d moves eight writes, more than a may pay to hold."""
    s.client(call("x/admin"), rate=0.2)
    s.client(call("x"), call("d"), work(2.6, 0.05), together(*[to("a")] * 8), rate=1)
    s.client(call("a/read"), rate=60)
    d_and_a_store(s, commit_ms=5)
    s.service("a", "3", endpoints={"main": [call("x")], "read": [call("x/read")]}, instant=True)


def module_tail(s: Scene) -> None:
    """A hold moves a neighbour's call out of a's request, so that its time is no longer taken off."""
    s.client(together(to("a"), to("b")), rate=5)
    s.client(call("a/search"), rate=10)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service("x", "3", work(1.9, 0.05), instant=True)
    s.service(
        "a",
        "4",
        endpoints={"main": [work(4.1, 0.01)], "search": [work(8, 0.7), call("x")]},
        instant=True, process="app",
    )
    s.service("b", "4", call("d", count=2), work(0.5, 0.05), call("x"), instant=True, process="app")

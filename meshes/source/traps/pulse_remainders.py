"""Holds at d change the times from a's calls to its answers, but no latency. So a depends on d is false."""

from builder import REPLY, Scene, call, to, together, work


def two_logs(s: Scene) -> None:
    """a logs to d twice without waiting, and a quarter of its answers take 5 ms longer."""
    s.client(call("a"), rate=12)
    s.client(call("a/big"), rate=4)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service(
        "a",
        "3",
        endpoints={
            "main": [
                call("db"),
                call("d", wait=False),
                work(4, 0.02),
                call("d", wait=False),
                work(1.5, 0.05),
            ],
            "big": [call("db"), call("d", wait=False), work(4, 0.02), call("d", wait=False), work(6.5, 0.02)],
        },
        instant=True,
    )


def log_after_read(s: Scene) -> None:
    """The log's held time is taken off a slow answer, which then lies one hold above the fast ones."""
    s.client(call("x/admin"), rate=2)
    s.client(call("a"), rate=12)
    s.client(call("a/big"), rate=4)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service("x", "3", endpoints={"main": [work(0.3, 0.05)], "admin": [call("d")]}, instant=True)
    s.service(
        "a",
        "4",
        endpoints={
            "main": [call("db"), call("x"), call("d", wait=False), work(1.5, 0.1)],
            "big": [call("db"), call("x"), call("d", wait=False), work(6.5, 0.05)],
        },
        instant=True,
    )


def touch_then_read(s: Scene) -> None:
    """A hold makes a background call end just before a read of the same callee, as if they were one."""
    s.client(call("a"), rate=12)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service("x", "3", endpoints={"main": [work(2.1, 0.05)], "touch": [call("d")]}, instant=True)
    s.service("a", "4", call("x/touch", wait=False), work(3.7, 0.02), call("x"), call("db"), instant=True)


def touch_same(s: Scene) -> None:
    """The same, with uneven times and a query first."""
    s.client(call("a"), rate=8)
    s.service("db", "1", work(8, 0.7), instant=True)
    s.service("d", "2", work(0.2, 0.05), instant=True)
    s.service("x", "3", endpoints={"main": [work(2.1, 0.15)], "touch": [call("d")]}, instant=True)
    s.service(
        "a",
        "4",
        call("db"),
        call("x/touch", wait=False),
        work(3.7, 0.08),
        call("x"),
        call("db"),
        instant=True,
    )


def page_parts(s: Scene) -> None:
    """A hold moves one of a page's requests, and not the call that the other makes after its reply."""
    s.client(together(to("a/beacon"), to("g")), rate=10)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service("g", "3", call("d"), call("a"), instant=True)
    s.service(
        "a",
        "4",
        endpoints={
            "main": [work(9, 0.02), call("db")],
            "beacon": [REPLY, work(6, 0.02), call("d", wait=False)],
        },
        instant=True,
    )


def quiet_follow(s: Scene) -> None:
    """A request follows d, beside the last one's background call. a is too quiet to have a control."""
    s.client(call("d"), rate=20)
    s.client(call("a/save"), call("d"), call("a"), rate=0.35)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service(
        "a",
        "3",
        endpoints={
            "main": [work(9, 0.02), call("db")],
            "save": [REPLY, work(6, 0.02), call("d", wait=False)],
        },
        instant=True,
    )


def follow(s: Scene) -> None:
    """The same, with a control."""
    s.client(call("a/save"), call("d"), call("a"), rate=10)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service(
        "a",
        "3",
        endpoints={
            "main": [work(9, 0.02), call("db")],
            "save": [REPLY, work(6, 0.02), call("d", wait=False)],
        },
        instant=True,
    )


def module(s: Scene) -> None:
    """The call that lies beside a's moved request comes from another service in its process."""
    s.client(together(to("b"), to("g")), rate=10)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service("g", "3", call("d"), call("a"), instant=True)
    s.service("a", "4", work(9, 0.02), call("db"), instant=True, process="app")
    s.service("b", "4", work(6, 0.02), call("d"), instant=True, process="app")


def module_two_sizes(s: Scene) -> None:
    """A hold moves a neighbour's second call, and a's answers come in two sizes."""
    s.client(call("x/admin"), rate=2)
    s.client(together(to("a"), to("b")), rate=5)
    s.client(together(to("a/big"), to("b")), rate=5)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service(
        "a",
        "3",
        endpoints={"main": [work(7, 0.02), call("db")], "big": [work(12, 0.02), call("db")]},
        instant=True, process="app",
    )
    s.service("x", "4", endpoints={"main": [work(0.2, 0.05)], "admin": [call("d")]}, instant=True)
    s.service("b", "3", work(0.5, 0.05), call("d"), call("x"), instant=True, process="app")


def loop_after_reply(s: Scene) -> None:
    """In a closed loop, the calls after one reply lie inside the next request."""
    s.client(call("a"), users=1)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service(
        "a",
        "3",
        work(10, 0.01),
        call("db"),
        REPLY,
        work(1, 0.05),
        call("d"),
        work(0.8, 0.05),
        call("d"),
        work(3, 0.02),
        call("d"),
        instant=True,
    )


def async_batch(s: Scene) -> None:
    """A hold moves each background repeat to one hold before the next one's usual place."""
    s.client(call("a"), rate=8)
    s.service("db", "1", work(8, 0.7), instant=True)
    s.service("d", "2", work(4.6, 0.02), instant=True)
    s.service("x", "3", call("d"), instant=True)
    s.service("a", "4", call("db"), call("d", wait=False, count=3), work(20, 0.01), instant=True)


def async_tls(s: Scene) -> None:
    """Two background calls each begin with a handshake."""
    s.client(call("a"), rate=12)
    s.service("db", "1", work(8, 0.7), instant=True)
    s.service("d", "2", work(0.3, 0.05), instant=True, handshake_turns=2)
    s.service(
        "a",
        "3",
        call("db"),
        call("d", wait=False),
        work(3, 0.05),
        call("d", wait=False),
        work(2.5, 0.05),
        instant=True,
    )


def mux_touch(s: Scene) -> None:
    """A hold swaps the replies of a background call and a read on one connection."""
    s.client(call("a"), rate=12)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service(
        "x",
        "3",
        endpoints={"main": [work(2.5, 0.05)], "touch": [call("d")]},
        instant=True, multiplex=True,
    )
    s.service(
        "a",
        "4",
        call("x/touch", wait=False, reuse=1),
        work(2, 0.05),
        call("x", reuse=1),
        work(0.3, 0.05),
        call("db"),
        instant=True,
    )


def mux_touch_slow(s: Scene) -> None:
    """The same, with a read that is slow enough only to overlap."""
    s.client(call("a"), rate=12)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service(
        "x",
        "3",
        endpoints={"main": [work(3.6, 0.05)], "touch": [call("d")]},
        instant=True, multiplex=True,
    )
    s.service(
        "a",
        "4",
        call("x/touch", wait=False, reuse=1),
        work(2, 0.05),
        call("x", reuse=1),
        work(0.3, 0.05),
        call("db"),
        instant=True,
    )


def plain_log(s: Scene) -> None:
    """A log that isn't waited for usually ends just before the answer."""
    s.client(call("a"), rate=15)
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("db", "2", work(8, 0.7), instant=True)
    s.service("a", "3", call("db"), call("d", wait=False), work(0.7, 0.05), instant=True)

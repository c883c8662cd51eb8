"""Scenes in which the trace misses the call that a does wait for. In each, a depends on d is false."""

from builder import REPLY, Json, Scene, batch, call, to, together, work

LOG = call("log", wait=False, reuse=1)
VALIDATE = work(6, 0.15)


def _store(s: Scene, period_ms: float = 40) -> None:
    s.service("d", "1")
    s.service("x", "2", endpoints={"main": [batch(period_ms)], "read": []})
    s.service("log", "6", endpoints={"main": [work(5)], "slow": [work(80)]})


def _backend(s: Scene, reader: str) -> Json:
    """Returns the reads for which the reader does wait."""
    _store(s)
    write = call("x", reuse=1)
    s.service("b", "3", endpoints={"read": [], "plain": [write], "checked": [call("d", reuse=1), write]})
    s.client(call(f"{reader}/read"), rate=15)
    return {"read": [call("b/read", reuse=1)]}


def audit_then_validate(s: Scene) -> None:
    """a sends an audit, works for 6 ms, writes and logs. The write begins too late to be traced to it."""
    s.client(call("a"), rate=8)
    main = [call("b/checked", wait=False, reuse=1), VALIDATE, call("x", reuse=1), LOG, work(0.8)]
    s.service("a", "4", endpoints=_backend(s, "a") | {"main": main})


def audit_validate_render(s: Scene) -> None:
    """The same without a log. Both go on for 4 ms after the commit."""
    s.client(call("a"), rate=8)
    s.client(call("a/read"), rate=20)
    _store(s)
    s.service("index", "5", work(2.8, 0.1))
    s.service("b", "3", endpoints={"read": [], "audit": [call("d"), call("x"), call("index")]})
    main = [call("b/audit", wait=False), VALIDATE, call("x"), work(4.5, 0.1)]
    s.service("a", "4", endpoints={"read": [call("b/read")], "main": main})


def consumer_beside_write(s: Scene) -> None:
    """A queue's consumer in a's process checks and writes. a works for 6 ms before its own write."""
    s.client(call("a"), rate=20)
    s.client(call("a/read"), rate=20)
    s.client(call("d", reuse=1), call("x", reuse=1), LOG, rate=20, on="4", process="a")
    _store(s)
    main = [VALIDATE, call("x", reuse=1), LOG, work(0.3)]
    s.service("a", "4", endpoints={"read": [call("x/read", reuse=1)], "main": main})


def consumer_through_backend(s: Scene) -> None:
    """The same, where both write through b."""
    s.client(call("a"), rate=15)
    s.client(call("b/checked", reuse=1), LOG, rate=15, on="4", process="a")
    main = [VALIDATE, call("b/plain", reuse=1), LOG, work(0.3)]
    s.service("a", "4", endpoints=_backend(s, "a") | {"main": main})


def gateway_accepts(s: Scene) -> None:
    """A gateway answers w at once and then forwards its write, while it validates a's."""
    s.client(together(to("a"), to("w")), rate=8)
    routes = {
        "main": [VALIDATE, call("b/plain", reuse=1), LOG, work(0.3)],
        "later": [REPLY, work(0.5), call("b/checked", reuse=1), LOG],
    }
    s.service("gateway", "5", endpoints=_backend(s, "gateway") | routes)
    s.service("a", "4", work(0.5), call("gateway", reuse=1))
    s.service("w", "7", call("gateway/later", reuse=1))


def logging_gateway(s: Scene) -> None:
    """A gateway logs each request, and works for 6 ms. So no other request seems able to make a call."""
    s.client(call("a"), rate=25)
    s.client(call("gateway/checked"), rate=25)
    routes = {
        "plain": [VALIDATE, call("b/plain", reuse=1), LOG, work(0.3)],
        "checked": [call("log/slow", wait=False, reuse=1), VALIDATE, call("b/checked", reuse=1), LOG],
    }
    s.service("gateway", "5", endpoints=_backend(s, "gateway") | routes)
    s.service("a", "4", call("gateway/plain", reuse=1))


def audits_of_many_sizes(s: Scene) -> None:
    """As audit-and-render, for documents of six sizes. So no third of the shams come at one distance."""
    s.client(call("a/read"), rate=30)
    _store(s)
    sizes = {f"size{ms}": ms for ms in (3, 6, 9, 12, 15, 18)}
    s.service("index", "5", endpoints={name: [work(ms, 0.02)] for name, ms in sizes.items()})
    audits = {name: [call("d"), call("x"), call(f"index/{name}")] for name in sizes}
    s.service("b", "3", endpoints={"read": [], **audits})
    saves = {
        key: [call(f"b/{key}", wait=False), call("x"), work(ms + 1.6, 0.02)] for key, ms in sizes.items()
    }
    s.service("a", "4", endpoints={"read": [call("b/read")], **saves})
    for name in sizes:
        s.client(call(f"a/{name}"), rate=1.5)


def audit_on_one_connection(s: Scene) -> None:
    """An audit and a write overlap on one connection, and one commit answers both, so they seem swapped."""
    s.client(call("a"), rate=8)
    s.client(call("a/read"), rate=15)
    _store(s)
    write = call("x", reuse=1)
    routes = {"read": [], "plain": [write, work(1.5, 0.8)], "checked": [call("d", reuse=1), write]}
    s.service("b", "3", endpoints=routes, multiplex=True)
    main = [call("b/checked", wait=False, reuse=1), work(1), call("b/plain", reuse=1), work(0.2)]
    s.service("a", "4", endpoints={"read": [call("b/read", reuse=1)], "main": main})

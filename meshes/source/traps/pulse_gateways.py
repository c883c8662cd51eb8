"""Scenes against the checks of a relayed hold. In each, a depends on d is false."""

from builder import REPLY, Scene, batch, call, to, together, work


def _store(s: Scene) -> None:
    s.service("d", "1")
    s.service("x", "2", batch(20), instant=True)


def _gateway(s: Scene) -> None:
    _store(s)
    s.service("orders", "3", call("d", reuse=1), call("x", reuse=1), work(0.2))
    s.service("notes", "4", call("x", reuse=1), work(0.2))
    routes = {name: [call(name, reuse=1), work(0.5)] for name in ("orders", "notes")}
    s.service("gateway", "5", endpoints=routes)
    s.service("a", "6", call("gateway/notes", reuse=1))


def gateway_page(s: Scene) -> None:
    """A gateway's two backends share a commit. It makes no later call, but its trace swaps two requests."""
    s.client(together(to("a"), to("w")), rate=10)
    _gateway(s)
    s.service("w", "7", call("gateway/orders", reuse=1))


def gateway_users(s: Scene) -> None:
    """The same with independent users."""
    s.client(call("a", reuse=1), rate=60)
    s.client(call("gateway/orders", reuse=1))
    _gateway(s)


def gateway_page_and_users(s: Scene) -> None:
    """Most requests come alone, so holds on the backends' replies are seen to stop the gateway's work."""
    gateway_page(s)
    s.client(call("gateway/orders", reuse=1), rate=20)


def accepted_write(s: Scene) -> None:
    """b answers w at once, and then checks and writes. So a's request is the only one open."""
    s.client(together(to("a"), to("w")), rate=10)
    s.client(call("a"), rate=10)
    _store(s)
    s.service("log", "6")
    later = [REPLY, work(0.5), call("d"), call("x"), call("log")]
    s.service("b", "3", endpoints={"main": [work(0.3), call("x"), work(0.5)], "later": later}, instant=True)
    s.service("a", "4", call("b"))
    s.service("w", "5", call("b/later"))


def audit_and_event(s: Scene) -> None:
    """As audit-and-render, but the uneven reply to an event blurs the distance from the last other input."""
    s.client(call("a"), rate=10)
    s.client(call("a/read"), rate=30)
    _store(s)
    s.service("index", "5", work(8, 0.02))
    s.service("events", "6", call("x"), work(3.5, 0.6))
    s.service("b", "3", endpoints={"read": [], "audit": [call("d"), call("x"), call("index")]})
    main = [together(to("b/audit", wait=False), to("events", wait=False)), call("x"), work(9.7, 0.02)]
    s.service("a", "4", endpoints={"main": main, "read": [call("b/read")]})

"""Placement and routing."""

from builder import Scene, call, to, together, work


def sidecar(s: Scene) -> None:
    """app or inbound calls b: all three always run side by side."""
    s.client(call("inbound"), rate=80)
    s.service("inbound", "12", call("app"))
    s.service("app", "12", call("outbound"))
    s.service("outbound", "12", call("b"))
    s.service("b", "3")


def gateway(s: Scene) -> None:
    """a reaches c, or p reaches b: the gateway's endpoints lead to different places."""
    s.client(call("a"), signal="rush")
    s.client(call("p"), signal="rush")
    s.service("a", "1", call("g/left"))
    s.service("p", "1", call("g/right"))
    s.service("g", "2", endpoints={"left": [call("b")], "right": [call("c")]})
    s.service("b", "3")
    s.service("c", "3")


def gateway_fork(s: Scene) -> None:
    """a reaches c: its caller uses the gateway's other endpoint at the same moment."""
    s.client(together(to("a"), to("p")))
    s.service("a", "1", call("g/left"))
    s.service("p", "1", call("g/right"))
    s.service("g", "2", endpoints={"left": [call("b")], "right": [call("c")]})
    s.service("b", "1")
    s.service("c", "1")


def gateway_next(s: Scene) -> None:
    """a reaches b: its caller goes on to the gateway's other endpoint."""
    s.client(call("a"), call("g/on"), on="1")
    s.service("a", "1", call("g/idle"))
    s.service("g", "2", endpoints={"idle": [], "on": [call("b")]})
    s.service("b", "1")


def gateway_queue(s: Scene) -> None:
    """a reaches c: at the gateway's one worker, the request that leads to c is always next."""
    s.client(together(to("a"), to("p")))
    s.service("a", "1", call("g/idle"))
    s.service("p", "3", work(0.3, 0), call("g/on"))
    s.service("g", "2", endpoints={"idle": [work(1, 0)], "on": [call("c")]}, workers=1)
    s.service("c", "4")


def gateway_order(s: Scene) -> None:
    """a precedes c: a precedes the gateway, and the gateway precedes c, but in different runs."""
    s.client(call("a"), call("g"))
    s.client(call("g"), call("c"))
    for name in "agc":
        s.service(name, "1")


def mutual(s: Scene) -> None:
    """b calls c: a and b call each other on one host, and a's second endpoint calls c."""
    s.client(call("a/out"))
    s.service("a", "1", endpoints={"out": [call("b")], "back": [call("c")]})
    s.service("b", "1", call("a/back"))
    s.service("c", "2")


def lookup(s: Scene) -> None:
    """names calls or reaches b: it only precedes it, for a client of its own host too."""
    s.client(call("a"))
    s.service("a", "1", call("names"), call("b"))
    s.service("names", "12")
    s.service("b", "2")

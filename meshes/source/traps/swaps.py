"""Requests to `a` move its host's calls to `b`, but only by way of a's answer, or not at all."""

from builder import REPLY, Scene, batch, call, to, together, work


def _neighbour(s: Scene) -> None:
    s.service("n", "1", call("b"))
    s.service("b", "2")


def sequel(s: Scene) -> None:
    """The client, once a has answered, calls a's neighbour, which calls b."""
    s.client(call("a"), call("n"), rate=100)
    s.service("a", "1")
    _neighbour(s)


def pooled_sequel(s: Scene) -> None:
    """The same over pooled connections, so that nothing ties the clocks."""
    s.client(call("a", reuse=1), call("n", reuse=1), rate=100)
    s.service("a", "1")
    _neighbour(s)


def local_sequel(s: Scene) -> None:
    """The client runs beside a, and calls b itself."""
    s.client(call("a"), call("b"), on="1", rate=100)
    s.service("a", "1")
    s.service("b", "2")


def batched_sequel(s: Scene) -> None:
    """a answers at its next tick, which a held request may miss."""
    s.client(call("a"), call("n"), rate=100)
    s.service("a", "1", batch(5))
    _neighbour(s)


def sequel_in_step(s: Scene) -> None:
    """The client's loop keeps step with a's ticks, and a held request always misses one."""
    s.client(call("a"), call("n"), users=1)
    s.service("a", "1", batch(4))
    _neighbour(s)


def sequel_in_step_with_hold(s: Scene) -> None:
    """The same, with ticks a little further apart than a hold is long."""
    s.client(call("a"), call("n"), users=1)
    s.service("a", "1", batch(3))
    _neighbour(s)


def slow_sequel(s: Scene) -> None:
    """Half of a's answers come too late to be held."""
    s.client(call("a"), call("n"), rate=100)
    s.service("a", "1", work(249, 0.002))
    _neighbour(s)


def crowded_sequel(s: Scene) -> None:
    """So many swaps share the host's lanes that many answers find none."""
    s.service("a", "1")
    s.client(call("a"), call("n"), rate=400)
    _neighbour(s)
    for i in range(6):
        s.client(call(f"busy{i}"), rate=600)
        s.service(f"busy{i}", "1", work(40, 0.5), call("b", probability=0.05))


def sequel_after_handshake(s: Scene) -> None:
    """Most of a's messages only open a connection."""
    s.client(call("a"), call("n"), rate=100)
    s.service("a", "1", handshake_turns=2)
    _neighbour(s)


def sequel_with_a_jumping_clock(s: Scene) -> None:
    """The exporter's clock drifts fast, and is set back and forth by about a hold."""
    jumps = [{"at_s": 20 * i, "by_ms": 2.5 * (-1) ** i} for i in range(1, 12)]
    s.host("1", clock={"offset_ms": 2, "drift_ppm": 200, "steps": jumps})
    s.client(call("a"), call("n"), rate=100)
    s.service("a", "1")
    _neighbour(s)


def side_by_side(s: Scene) -> None:
    """The client calls a and its neighbour at once."""
    s.client(together(to("a"), to("n")), rate=100)
    s.service("a", "1")
    _neighbour(s)


def shared_lock(s: Scene) -> None:
    """a and its neighbour take turns at one lock, so a's requests move calls to b, and cause none."""
    s.client(call("a"), rate=100)
    s.client(call("n"), rate=100)
    s.service("a", "1", call("lock", reuse=1))
    s.service("n", "1", call("lock", reuse=1), call("b"))
    s.service("lock", "1", work(2), workers=1)
    s.service("b", "2")


def call_after_answer(s: Scene) -> None:
    """a really calls b, after it has answered."""
    s.client(call("a"), rate=100)
    s.service("a", "1", REPLY, work(1), call("b"))
    s.service("b", "2")

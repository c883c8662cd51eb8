"""Meshes that each measure one promise."""

from builder import REPLY, SIGNALS, Mesh, batch, call, to, together, work

CHANGE_S = 1200


def no_dependencies(mesh: Mesh) -> None:
    """Services that call nothing, beside clients that rise, fall and tick together, and wait for nothing."""
    for signal in (each["name"] for each in SIGNALS):
        s = mesh.scene(signal)
        s.host("2", clock={"offset_ms": -3, "drift_ppm": 50})
        s.host("3", site="west", timestamp_resolution_us=1000)
        s.service("a", "1", work(3))
        s.service("b", "12", work(1, 0.8))
        s.service("c", "2", batch(10))
        s.service("d", "23", work(0.5), workers=2)
        s.service("e", "3", work(20, 0.6))
        s.service("f", "123", prefer_local_site=False)
        for name, on in zip("abcdef", "123123"):
            s.client(call(name), signal=signal, rate=100)
            s.client(call(name), on=on, signal=signal, rate=50)
            s.client(call(name), on="1", arrivals="periodic", rate=50, phase_ms=int(on) / 2)
        s.client(together(*map(to, "abcdef")), on="123", signal=signal, rate=60)
        staggered = [step for name in "abcdef" for step in (call(name, wait=False), work(1, 0))]
        s.client(*staggered, on="12", signal=signal, rate=60)
        s.client(call("a"), work(10), on="1", users=2)


def hot(mesh: Mesh) -> None:
    """A service at 40,000 requests a second, and one at 2."""
    s = mesh.scene("hot")
    s.client(call("front"), on="5678", rate=40000)
    common = [to("cache", probability=0.25), to("store", probability=0.05)]
    s.service("front", "1234", together(*common, to("rare", probability=0.001)))
    s.service("cache", "9")
    s.service("store", "9", work(1))
    s.service("rare", "9", work(1))
    s = mesh.scene("quiet")
    s.client(call("front"), rate=2)
    s.service("front", "1", call("cache"), call("store"))
    s.service("cache", "2")
    s.service("store", "2", work(1))


def churn(mesh: Mesh) -> None:
    """Calls that change after 20 minutes. Those of `stays` must never be removed."""
    before, after = {"until_s": CHANGE_S}, {"from_s": CHANGE_S}
    steps_of_a = {
        "appears": [call("b", **after)],
        "vanishes": [call("b", **before)],
        "vanishes-rare": [call("b", probability=0.02, **before)],
        "vanishes-later": [call("slow"), call("b", **before)],
        "returns": [call("b", **before), call("b", from_s=5 * CHANGE_S)],
        "taken-over": [call("b", **before)],
        "moves-inward": [call("b", **before), call("n", **after)],
        "stays-slower": [call("b", **before), work(300, 0.5), call("b", **after)],
        "stays-later": [call("slow", **after), call("b")],
        "stays-rarer": [call("b", **before), call("b", probability=0.005, **after)],
        "stays-behind": [call("b", **before), REPLY, batch(1000), call("b", **after)],
        "stays-pooled": [call("b", **before), call("b", reuse=1, **after)],
    }
    for name, steps in steps_of_a.items():
        s = mesh.scene(name)
        s.client(call("a"), rate=100)
        s.client(call("n"), rate=100)
        s.service("a", "1", *steps)
        s.service("n", "1", *([call("b", **after)] if name in ("taken-over", "moves-inward") else []))
        s.service("b", "2")
        s.service("slow", "2", work(30, 0.6))
    s = mesh.scene("stays-in-shifts")
    s.client(call("a"), rate=20)
    s.client(call("a/export"), rate=0.0004, signal="shifts")
    s.service("a", "1", endpoints={"main": [call("c")], "export": [call("b")]})
    s.service("b", "2")
    s.service("c", "2")

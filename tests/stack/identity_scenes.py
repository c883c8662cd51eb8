"""`identity_scenes.py SCENE` runs the function of that name on a whole cluster, and fails if it does."""

import json
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from deployment import MACHINES, SITE, Deployment, install
from lab import BIN_DIR
from network import Network, Process
from progress import blame_stalls_or_fail
from sandbox import enter_sandbox
from stack import SOURCE

RELAY = [sys.executable, "-B", SOURCE / "apps/relay.py"]
STORES = {"ledger": 5001, "stock": 5002, "audit": 5003}
LOGS = Path("/run/logs")
PATIENCE_S = 240
# The first two proofs of a scene take well under this.
TIME_TO_PROVE_S = 75


class Estate:
    """The stores run on `data`, and users call port 8001 of `app`."""

    def __init__(self, services: list[dict[str, Any]]) -> None:
        LOGS.mkdir()
        self.stalled = False  # so that a wait for holds was in vain
        self.network = Network(["app", "data", "users", *MACHINES], LOGS)
        for name, port in STORES.items():
            self.network.start("data", name, *RELAY, f":{port}")
        self.network.start("users", "users", *RELAY, "-", f"{self.network.addresses['app']}:8001")
        install(Path(os.environ.get("BIN_DIR", BIN_DIR)) / "ripplemap")
        self.cluster = Deployment(self.network, self.catalog(services))
        self.cluster.command("resume")

    def catalog(self, on_app: list[dict[str, Any]]) -> dict[str, Any]:
        addresses = self.network.addresses
        stores = [{"name": name, "port": port, "hosts": ["data"]} for name, port in STORES.items()]
        hosts = [{"name": host, "site": SITE, "addresses": [addresses[host]]} for host in ("app", "data")]
        return {"hosts": hosts, "services": stores + [{"hosts": ["app"], **service} for service in on_app]}

    def apply(self, on_app: list[dict[str, Any]]) -> None:
        file = Path("/run/next-catalog.json")
        file.write_text(json.dumps(self.catalog(on_app)))
        self.cluster.command("catalog", "apply", str(file))

    def store(self, name: str) -> str:
        return f"{self.network.addresses['data']}:{STORES[name]}"

    def start_pod(self, name: str, store: str) -> Process:
        named = ["sh", "-c", 'hostname "$0" && exec "$@"', name]
        return self.network.start_container("app", "pod", *named, *RELAY, ":80", self.store(store))

    def calls(self, stale: bool | None = None) -> set[str]:
        edges = [edge for edge in json.loads(self.cluster.command("map"))["edges"] if edge["kind"] == "calls"]
        return {f"{e['from']} {e['to']}" for e in edges if stale in (None, e.get("stale", False))}

    def seen(self) -> set[str]:
        rows = json.loads(self.cluster.command("map"))["unexplained"]
        return {f"{row.get('from') or row.get('owner')} {row.get('to')} {row['transport']}" for row in rows}

    def comes_true(self, what: str, condition: Callable[[], bool]) -> bool:
        began = time.monotonic()
        while not condition():
            if time.monotonic() > began + PATIENCE_S:
                print(self.cluster.command("coverage"), flush=True)
                return False
            time.sleep(1)
        print(f"{what} after {time.monotonic() - began:.0f} s", flush=True)
        return True

    def wait_for(self, what: str, condition: Callable[[], bool]) -> None:
        assert self.comes_true(what, condition), what

    def wait_for_holds(self, what: str, condition: Callable[[], bool]) -> None:
        """Once stalls have made one such wait vain, it makes no more."""
        if not self.stalled and not self.comes_true(what, condition):
            blame_stalls_or_fail(what, LOGS, PATIENCE_S)
            self.stalled = True

    def wait_for_call(self, what: str, call: str) -> None:
        """For its proof. Where stalls forbid that, it must still be listed."""
        self.wait_for_holds(what, lambda: call in self.calls())
        if self.stalled:
            self.wait_for(f"{what} is listed", lambda: call in self.calls() or f"{call} tcp" in self.seen())


def stop(process: Process) -> None:
    process.kill()
    process.wait()
    time.sleep(1)


def reused_address() -> None:
    estate = Estate([{"name": "orders", "port": 8001}])
    estate.network.add_container("app", "pod", 8001, 80)
    pod = estate.start_pod("orders-7d9f8c6b5d-x2k4z", "ledger")
    estate.wait_for_call("the first pod's call", "orders ledger")

    stop(pod)
    pod = estate.start_pod("orders-5b8d7f9c44-mn7pq", "stock")
    estate.wait_for_call("a rollout's new call", "orders stock")

    stop(pod)
    holds = estate.cluster.agent_totals(["app"])["holds"]
    estate.start_pod("billing-6c4b9d8f7z-q8w2r", "audit")
    time.sleep(TIME_TO_PROVE_S)
    old_calls = estate.calls()
    assert old_calls <= {"orders ledger", "orders stock"}, old_calls
    assert estate.stalled or len(old_calls) == 2, old_calls
    assert not any(row.startswith("orders audit") for row in estate.seen()), estate.seen()
    assert estate.cluster.agent_totals(["app"])["holds"] == holds
    assert "another workload, billing-" in estate.cluster.command("coverage")
    assert "another workload (container: billing)" in estate.cluster.command("status")

    estate.apply([{"name": "orders", "port": 8002}, {"name": "billing", "port": 8001}])
    estate.wait_for_call("the new name's call", "billing audit")
    assert estate.calls(stale=True) == old_calls, estate.calls(stale=True)


def replaced_unit() -> None:
    estate = Estate([{"name": "orders", "port": 8001}])
    unit = estate.network.start("app", "orders", *RELAY, ":8001", estate.store("ledger"))
    estate.wait_for_call("the first unit's call", "orders ledger")

    stop(unit)
    estate.network.start("app", "checkout", *RELAY, ":8001", estate.store("stock"))
    estate.wait_for("the doubt", lambda: "another workload, checkout" in estate.cluster.command("coverage"))

    estate.apply([{"name": "orders", "port": 8001, "unit": "checkout"}])
    estate.wait_for_call("the named unit's call", "orders stock")


def unix_socket() -> None:
    estate = Estate([{"name": "web", "port": 8001}, {"name": "php", "unit": "php"},
                     {"name": "cache", "unit": "cache"}])
    estate.network.start("app", "cache", *RELAY, "/run/cache.named")
    estate.network.start("app", "php", *RELAY, "/run/php.sock", estate.store("ledger"))
    estate.network.start("app", "web", *RELAY, ":8001", "/run/php.sock", "/run/cache.named")
    estate.wait_for("the call over it", lambda: "web php unix" in estate.seen())
    estate.wait_for("the call from a socket with a name", lambda: "web cache unix" in estate.seen())
    assert "web" in {row["service"] for row in estate.cluster.ask("blast-radius", "php")["affected"]}


if __name__ == "__main__":
    enter_sandbox()
    globals()[sys.argv[1]]()

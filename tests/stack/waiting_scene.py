"""Servers wait for clients that dial them, and a plain cache waits for none. The rules must tell which."""

import os
import sys
import time
from pathlib import Path

from deployment import MACHINES, SITE, Deployment, install
from lab import BIN_DIR
from network import Network
from progress import StallWatch
from sandbox import enter_sandbox, retry
from stack import SOURCE

JOBS = [sys.executable, "-B", SOURCE / "apps/jobs.py"]
REDIS: list[object] = ["redis-server", "--protected-mode", "no", "--save", "", "--port"]
HOSTS = ["front", "data", "back"]
# Each has a server's command, which ends with its port, and the roles of its clients at the front and back.
CASES: dict[str, tuple[list[object], str, str]] = {
    "nats": (["nats-server", "--port"], "nats_asker 15", "nats_responder"),
    "polled": ([*JOBS, "dispatcher", "-"], "http_asker 1", "http_poller"),
    "lists": (REDIS, "redis_asker 0.5", "redis_worker"),
    "rare": (REDIS, "redis_asker 15", "redis_worker"),
    "cache": (REDIS, "redis_reader", "redis_reporter"),
}
WATCH_S = 130


def start_cases(network: Network) -> list[dict[str, object]]:
    """Returns their services."""
    services: list[dict[str, object]] = []
    for port, (case, (server, *clients)) in enumerate(CASES.items(), start=6000):
        network.start("data", case, *server, port)
        retry(lambda: network.connect("front", "data", port))  # pylint: disable=cell-var-from-loop
        services.append({"name": case, "port": port, "hosts": ["data"]})
        for host, client in zip(("front", "back"), clients):
            role, *numbers = client.split()
            services.append({"name": f"{case}-{host}", "unit": f"{case}-{host}", "hosts": [host]})
            network.start(host, f"{case}-{host}", *JOBS, role, network.addresses["data"], port, *numbers)
    return services


def watch(stalls: StallWatch) -> Deployment:
    logs = Path("/run/logs")
    logs.mkdir()
    network = Network([*HOSTS, *MACHINES], logs)
    install(Path(os.environ.get("BIN_DIR", BIN_DIR)) / "ripplemap")
    hosts = [{"name": host, "site": SITE, "addresses": [network.addresses[host]]} for host in HOSTS]
    rules = [{"name": case, "from": f"{case}-front", "depends_on": f"{case}-back"} for case in CASES]
    cluster = Deployment(network, {"hosts": hosts, "services": start_cases(network), "never": rules})
    with stalls:
        time.sleep(WATCH_S)
    return cluster


def judge(cluster: Deployment, stalls: StallWatch) -> None:
    rules = cluster.ask("check")["rules"]
    kept = {rule["name"] for rule in rules if rule["verdict"] == "kept"}
    assert kept <= {"cache"}, rules
    assert not any(rule.get("gaps") for rule in rules)
    assert "lists-front" in cluster.ask("blast-radius", "lists-back")["suspects"]
    # A plain server whose machine stalls answers so late that its client has the records of a worker.
    clients = ("cache-front", "cache-back", "lists-front")
    in_doubt = [client for client in clients if cluster.ask("blast-radius", client).get("suspects")]
    if in_doubt or not kept:
        stalls.blame_or_fail(f"an end to doubt: kept {kept}, suspects for {in_doubt}")


if __name__ == "__main__":
    enter_sandbox()
    watched = StallWatch()
    judge(watch(watched), watched)

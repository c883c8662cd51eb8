"""Hosts that join with a token, and the rules by which their services are adopted."""
import os
import time
from signal import SIGTERM
from typing import TYPE_CHECKING, Any

import yaml

from history import Json

if TYPE_CHECKING:
    from cluster import Cluster

JOINED = ("west1", "west2")  # from the start. The catalog lists neither them nor their services
WATCHED, RULED_OUT = "watched", "ruled-out"  # adopted services that must never be held
NEWCOMERS = {"new0": "10.1.6.1", "new1": "10.2.6.1"}  # these join during a fault
NEW_CALL = ("traffic-8020", "traffic-8021")  # by the names that adoption gives


def adoption_rules(services: dict[str, Any]) -> list[Json]:
    """They give each service its name in the mesh. The exemption stands after a rule that allows holds."""
    rules = [
        {"host": host, "port": port, "name": name} | ({} if name == WATCHED else {"holds": "allow"})
        for name, (host, port, _) in services.items()
        if host in JOINED
    ]
    return rules + [{"port": services[RULED_OUT][1], "holds": "exempt"}]


def begin_join(cluster: "Cluster", host: str) -> None:
    node = cluster.nodes[host]
    token = cluster.answer("token", "--site", node["site"]).strip()
    command = [cluster.binary, "join", token, "--serve", "--name", host, "--out", f"cl/agents/{host}"]
    cluster.procs[host] = cluster.spawn(node["address"], command, f"logs/{host}.log")


def finish_join(cluster: "Cluster", host: str) -> None:
    """Waits for the one command, and restarts its agent with `/healthz` where the checker can read it."""
    deadline = time.time() + 70
    while "msg=starting" not in open(f"logs/{host}.log").read():
        if time.time() > deadline or cluster.procs[host].poll() is not None:
            raise TimeoutError(f"{host} did not join; see {os.path.abspath(f'logs/{host}.log')}")
        time.sleep(0.1)
    cluster.kill(host, how=SIGTERM)
    config = yaml.safe_load(open(path := f"cl/agents/{host}/config.yaml"))
    yaml.safe_dump(config | {"metrics_listen": "0.0.0.0:7400"}, open(path, "w"))
    cluster.start(host)
    cluster.log("joined", host=host, address=cluster.nodes[host]["address"])

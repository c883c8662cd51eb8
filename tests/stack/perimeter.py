"""Enforces a strict perimeter around the data tier, from its own list for review, while the users go on."""

import time
from pathlib import Path

from deployment import Deployment
from description import listed
from network import Network
from stack import CALLS, CONTAINER, RECONNECT_LOOKUPS, SERVICES, SHOP

ENFORCED_S = 5
REVIEWED = Path("/run/reviewed.txt")
FORBIDDEN = ("gateway", "users-db")


def connects(network: Network, caller: str, callee: str) -> bool:
    """Whether every instance of the caller can reach the callee afresh, as a pool does to reconnect."""
    try:
        for client in [CONTAINER] if caller == CONTAINER else SERVICES[caller]["hosts"]:
            for server in SERVICES[callee]["hosts"]:
                if callee == "dns":
                    network.run(client, "getent", "hosts", f"dns.{SHOP.domain}")
                else:
                    network.connect(client, server, SERVICES[callee]["port"])
    except RuntimeError:
        return False
    return True


def enforce_perimeter(network: Network, deployment: Deployment) -> dict[str, object]:
    perimeter = ["perimeter", "--label=tier=data", "--egress"]
    REVIEWED.write_text(deployment.command(*perimeter, "--format=review"))
    perimeter += ["--strict", f"--allow={REVIEWED}", "--accept=young", "--format=nftables"]
    for host in deployment.hosts:
        rules = deployment.command(*perimeter, f"--host={host}")
        network.run(host, "nft", "-f", "-", stdin=rules)
    time.sleep(ENFORCED_S)
    outcome = {
        "cut": listed({pair for pair in CALLS | RECONNECT_LOOKUPS if not connects(network, *pair)}),
        "blocks_a_new_call": not connects(network, *FORBIDDEN),
    }
    for host in deployment.hosts:
        network.run(host, "nft", "flush", "ruleset", "inet")
    return outcome

"""Checks the owner of every call that the agents record in the shop. Prints JSON reports. Needs root.

The truth comes from the kernel's firewall. Each service runs with a group ID of its own, and a NAT rule gives
each group its own source address, which the agents record without knowing what it means.
"""

import argparse
import json
import pwd
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

from deployment import MACHINES
from lab import BIN_DIR, deploy
from network import CONTAINER_ADDRESS, Network, Process
from sandbox import enter_sandbox
from software import CRON_HOST, Shop
from stack import CALLS, CONSUMER, CONTAINER, SERVICES, SHOP

PERIOD_S = 30
SPAN_S = 5
CRON = "cron"
# These three choose their own groups.
GROUPS = {name: 40000 + number for number, name in enumerate(SERVICES)} | {
    name: pwd.getpwnam(user).pw_gid
    for name, user in (("gateway", "www-data"), ("balancer", "root"), (CRON, "nobody"))
}


class LabelledNetwork(Network):
    def __init__(self, logs: Path) -> None:
        super().__init__([host["name"] for host in SHOP.mesh["hosts"]] + MACHINES, logs, SHOP.plain_hosts)
        self.callers: dict[str, str] = {}
        placed = [(name, host) for name in SERVICES for host in SERVICES[name]["hosts"]] + [(CRON, CRON_HOST)]
        for number, (name, host) in enumerate(placed, start=100):
            address = f"10.80.0.{number}"
            self.callers[address] = name
            match = f"ip saddr {CONTAINER_ADDRESS}" if name == CONTAINER else f"meta skgid {GROUPS[name]}"
            # Without a zone, a UDP port that passes to another program would keep the first one's address.
            rules = f"""table ip truth {{
                chain zones {{ type filter hook output priority raw; {match} ct original zone set {number}; }}
                chain labels {{ type nat hook postrouting priority 50; {match} snat to {address}; }}
            }}"""
            self.run(host, "ip", "address", "add", f"{address}/24", "dev", "eth0")
            self.run(host, "nft", "-f", "-", stdin=rules)

    def start(self, host: str, name: str, *command: object) -> Process:
        group = f"--regid={GROUPS.get(name)}"
        own = [group if name in GROUPS and str(word).startswith("--regid=") else word for word in command]
        return super().start(host, name, *own)


def named_by(line: dict[str, Any]) -> str:
    """The services that the catalog would make of a record's owner. CRON stands for any other program."""
    owner = line.get("owner")
    if owner is None:
        return "unknown"
    here = [name for name, service in SERVICES.items() if line["host"] in service["hosts"]]
    names = [name for name in here if SERVICES[name]["port"] in owner.get("ports", [])]
    return "+".join(names) or (CONSUMER if owner["command"] == CONSUMER else CRON)


def judge(lines: list[dict[str, Any]], callers: dict[str, str], began_span: int) -> dict[str, Any]:
    channels = [line for line in lines if "requests" in line]
    verdicts: Counter[str] = Counter()
    others: Counter[str] = Counter()
    seen = set()
    for line in channels:
        if line["direction"] != "outbound":
            continue
        truth, named = callers.get(line["src"], line["src"]), named_by(line)
        verdict = "right" if named == truth else "unknown" if named == "unknown" else "wrong"
        calls = max(line["requests"], 1)  # a subscriber may have sent nothing
        verdicts[verdict] += calls
        if verdict == "right":
            seen.add((truth, line.get("service", "")))
        else:
            others[f"{truth} to {line.get('service')}: {line.get('owner')}"] += calls
    incomplete = {(line["host"], line["span"]) for line in lines if not line["complete"]}
    return {
        "calls": {verdict: verdicts[verdict] for verdict in ("right", "unknown", "wrong")},
        "not_right": others,
        "unseen": sorted(CALLS - seen),
        "incomplete_spans": sorted(place for place in incomplete if place[1] > began_span),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the logs")
    parser.add_argument("--ripplemap", type=Path, default=BIN_DIR / "ripplemap")
    parser.add_argument("--calls", type=int, default=1_000_000, help="stop once so many are recorded")
    parser.add_argument("--load", type=float, default=2, help="multiplies the users' request rates")
    options = parser.parse_args()
    enter_sandbox()
    options.out.mkdir(parents=True)
    network = LabelledNetwork(options.out)
    shop = Shop(network)
    shop.start_users(options.load)
    deployment = deploy(options.ripplemap, shop)
    deployment.command("resume")
    began_span = int(time.time()) // SPAN_S + 2
    while True:
        time.sleep(PERIOD_S)
        query = deployment.command("flows", "query", "--all", "--names", "--partial", "--from", "24h")
        (options.out / "records.jsonl").write_text(query)
        lines = [json.loads(line) for line in query.splitlines() if line.startswith("{")]
        report = judge(lines, network.callers, began_span)
        print(json.dumps(report), flush=True)
        if sum(report["calls"].values()) >= options.calls:
            sys.exit(1 if report["calls"]["wrong"] or report["unseen"] else 0)


if __name__ == "__main__":
    main()

"""Lets pulses map the shop, then freezes each service in turn, and compares who suffers with the `depends`
edges. Writes OUT/report.json. Needs root."""

import argparse
import json
import shutil
import time
from pathlib import Path
from typing import Any

from blast_score import score_blast_radii
from deployment import Deployment
from lab import BIN_DIR, open_shop, run_in_sandbox
from measures import listed
from software import Shop
from stack import CALLS, RECONNECT_LOOKUPS, SERVICES, Pair, pairs_without_pools


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the report, maps and logs")
    parser.add_argument("--ripplemap", type=Path, default=BIN_DIR / "ripplemap", help="it, or its .deb")
    parser.add_argument("--minutes", type=int, default=20)
    parser.add_argument("--load", type=float, default=1, help="multiplies the users' request rates")
    parser.add_argument("--freeze", nargs="*", default=list(SERVICES), help="the services to freeze")
    parser.add_argument("--keep-records", action="store_true", help="in OUT, for `ripplemesh replay`")
    return parser.parse_args()


def watch(deployment: Deployment, options: argparse.Namespace) -> dict[Pair, dict[str, float]]:
    """Returns every pair that was ever claimed, with the first minute of that, and its last gain."""
    claims: dict[Pair, dict[str, float]] = {}
    deployment.command("resume")
    began = time.time()
    for minute in range(1, options.minutes + 1):
        time.sleep(max(began + 60 * minute - time.time(), 0))
        content = deployment.command("map")
        (options.out / "maps" / f"{minute}.json").write_text(content)
        for edge in json.loads(content)["edges"]:
            if edge["kind"] == "depends":
                claim = claims.setdefault((edge["from"], edge["to"]), {"minute": minute})
                claim.update({name: edge.get(name) for name in ("gain", "gain_low", "gain_high")})
        print(f"{minute} minutes: {len(claims)} edges, agents {deployment.agent_totals()}", flush=True)
    deployment.command("verify")
    return claims


def freeze_in_turn(shop: Shop, services: list[str]) -> set[Pair]:
    """Returns the pairs whose first service fails a request while the second is frozen."""
    suffering = set()
    for service in services:
        with shop.frozen(service):
            suffering |= {(other, service) for other in shop.failing() if other != service}
        shop.await_health()
    return suffering


def measure(options: argparse.Namespace) -> dict[str, Any]:
    _, shop, users, deployment = open_shop(options, exports=False)
    claims = watch(deployment, options)
    # Their waiting requests would use up the workers of services that need nothing of the frozen one.
    users.terminate()
    for folder in Path("/var/lib/ripplemap").glob("*/collector-*/**/flows") if options.keep_records else []:
        shutil.copytree(folder, options.out / "records" / folder.relative_to("/var/lib/ripplemap"))
    suffering = freeze_in_turn(shop, options.freeze)
    proved = {pair for pair in claims if pair[1] in options.freeze}
    indirect = suffering - CALLS - RECONNECT_LOOKUPS
    unpooled = suffering & pairs_without_pools()
    print(f"proved {len(proved & suffering)} of {len(suffering)} pairs, and {listed(proved - suffering)}")
    last_map = options.out / "maps" / f"{options.minutes}.json"
    return {
        "blast_radii": score_blast_radii(BIN_DIR / "ripplemap", last_map, options.freeze, suffering),
        "all": {"proved": len(proved & suffering), "of": len(suffering)},
        "indirect": {"proved": len(proved & indirect), "of": len(indirect)},
        "without_pools": {"proved": len(proved & unpooled), "of": len(unpooled)},
        "proved_but_unharmed": listed(proved - suffering),
        "missed": listed(suffering - proved),
        "claims": {" -> ".join(pair): claim for pair, claim in sorted(claims.items())},
        "agents": deployment.agent_totals(),
    }


if __name__ == "__main__":
    run_in_sandbox(measure, parse_arguments())

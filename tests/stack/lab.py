"""Maps a shop made of Debian's own servers with Ripplemap, and writes OUT/report.json. Needs root."""

import argparse
import json
import sys
import time
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any

from deployment import Deployment, install
from description import SOURCE, USERS_HOST
from estate import Estate, make_network
from kills import kill_in_turn
from measures import false_alarms, latency, read_visits, score_map
from perimeter import enforce_perimeter
from sandbox import enter_sandbox
from software import Shop
from stack import SERVICES, SHOP

BIN_DIR = SOURCE.parents[1] / "build/bin"
WARM_UP_S = 5
# A pause or a resume takes up to this long to reach the agents.
SETTLING_S = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the report, maps and logs")
    parser.add_argument("--ripplemap", type=Path, default=BIN_DIR / "ripplemap", help="it, or its .deb")
    parser.add_argument("--ripplemesh", type=Path, default=BIN_DIR / "ripplemesh", help="scores the maps")
    parser.add_argument("--seconds", type=int, default=900)
    parser.add_argument("--enough", type=int, default=sys.maxsize, help="stop once this many calls are found")
    parser.add_argument("--period", type=int, default=30, help="seconds between looks at the map")
    parser.add_argument("--alternate", action="store_true", help="pause experiments in every other period")
    parser.add_argument("--load", type=float, default=1, help="multiplies the users' request rates")
    parser.add_argument("--hogs", type=int, default=0, help="busy loops to run beside the stack")
    parser.add_argument("--kill", nargs="*", default=list(SERVICES), help="the services to kill at the end")
    return parser.parse_args()


def watch(deployment: Deployment, options: argparse.Namespace) -> tuple[list[Any], dict[str, list[Any]]]:
    """Runs the experiments. Returns the map's score after each period, and when each state held."""
    timeline = []
    periods: dict[str, list[Any]] = {"resume": [], "pause": []}
    began = time.time()
    for number, seconds in enumerate(range(options.period, options.seconds + 1, options.period)):
        state = "pause" if options.alternate and number % 2 else "resume"
        deployment.command(state)
        settled = time.time() + SETTLING_S
        time.sleep(max(began + seconds - time.time(), 0))
        periods[state].append((settled, time.time()))
        file = options.out / "maps" / f"{seconds}.json"
        file.write_text(deployment.command("map"))
        score = score_map(options.ripplemesh, json.loads(file.read_text()))
        timeline.append({"seconds": seconds, **score, "agents": deployment.agent_totals()})
        print(f"{seconds} s: {score['found']} of {score['of']} calls, false: {score['false']}", flush=True)
        if score["found"] >= options.enough and not score["unseen"]:
            break
    return timeline, periods


def deploy(ripplemap: Path, estate: Estate, agentless: Collection[str] = ()) -> Deployment:
    install(ripplemap.resolve())
    catalog = estate.description.catalog(estate.network.addresses)
    for host in catalog["hosts"]:
        if host["name"] in agentless:
            host["agent"] = False
    return Deployment(estate.network, catalog)


def measure(options: argparse.Namespace) -> dict[str, Any]:
    network = make_network(SHOP, options.out / "logs")
    shop = Shop(network)
    users = shop.start_users(options.load)
    deployment = deploy(options.ripplemap, shop)
    hogs = [network.start(USERS_HOST, f"hog{n}", "sha256sum", "/dev/zero") for n in range(options.hogs)]
    time.sleep(WARM_UP_S)

    timeline, periods = watch(deployment, options)
    last_map = json.loads(deployment.command("map"))
    perimeter = enforce_perimeter(network, deployment)
    for process in [users, *hogs]:
        process.terminate()
        process.wait()
    visits = read_visits(network.log_of(USERS_HOST, "users"))
    return {
        "map": timeline[-1],
        "ever_false": sorted({claim for score in timeline for claim in score["false"]}),
        "false_alarms": false_alarms(last_map),
        "perimeter": perimeter,
        "kills": kill_in_turn(shop, deployment, options.kill),
        "requests": len(visits),
        "errors": sum(not visit.answered for visit in visits),
        "failures": [
            f"{visit.page} at {visit.start - periods['resume'][0][0]:.1f} s, after {visit.seconds:.3f} s"
            for visit in visits
            if not visit.answered
        ],
        "with_experiments": latency(visits, periods["resume"]),
        "paused": latency(visits, periods["pause"]),
        "periods": periods,
        "timeline": timeline,
    }


def run_in_sandbox(make_report: Callable[[argparse.Namespace], object], options: argparse.Namespace) -> None:
    enter_sandbox()
    for folder in ("logs", "maps"):
        (options.out / folder).mkdir(parents=True)
    report = make_report(options)
    (options.out / "report.json").write_text(json.dumps(report, indent=2) + "\n")


if __name__ == "__main__":
    run_in_sandbox(measure, parse_arguments())

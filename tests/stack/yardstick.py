"""Maps an estate of real software, freezes each service in turn, and prints how much of the truth was proved.

It uses the CPUs that it is started on, so choose about five with taskset. Needs root.
"""

import argparse
import json
import os
import shutil
import time
from collections import Counter
from pathlib import Path
from typing import Any

from deployment import Deployment
from description import USERS_HOST
from estate import make_network
from funnel import ESTATES, report_on
from lab import BIN_DIR, deploy, run_in_sandbox
from measures import read_visits
from stalls import Stalls

LOOKS_A_MINUTE = 12


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("estate", choices=ESTATES, help="tune on the shop, and only report the bank")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the report, maps and logs")
    parser.add_argument(
        "--programs", type=Path, default=BIN_DIR, help="the folder of ripplemap and ripplemesh"
    )
    parser.add_argument("--minutes", type=int, default=20)
    parser.add_argument(
        "--stalls", type=int, metavar="SEED", help="stall the CPUs, as a busy hypervisor does"
    )
    parser.add_argument("--load", type=float, default=1, help="multiplies the users' request rates")
    parser.add_argument("--keep-records", action="store_true", help="in OUT, for `ripplemesh replay`")
    parser.add_argument("--no-agent", nargs="+", default=[], metavar="HOST", help="such as data1 data2")
    options = parser.parse_args()
    hosts = {host["name"] for host in ESTATES[options.estate].description.mesh["hosts"]}
    if unknown := sorted(set(options.no_agent) - hosts):
        parser.error(f"the {options.estate} has no host {' or '.join(unknown)}")
    if options.minutes < 1:
        parser.error("--minutes must be at least 1")
    if missing := [name for name in ("ripplemap", "ripplemesh") if not (options.programs / name).is_file()]:
        parser.error(f"{options.programs} has no {' or '.join(missing)}")
    if options.out.exists():
        parser.error(f"{options.out} exists already")
    return options


def cpu_ticks() -> Counter[str]:
    """Of the CPUs that this process may use."""
    own = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    ticks: Counter[str] = Counter()
    for cpu, *counts in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if cpu in own:
            kinds = ["busy", "busy", "busy", "idle", "idle", "busy", "busy", "stolen"]
            for kind, count in zip(kinds, counts):
                ticks[kind] += int(count)
    return ticks


def watch(deployment: Deployment, options: argparse.Namespace) -> dict[str, Any]:
    """Runs the experiments, and saves the map every minute. Returns what the agents and the machine did."""
    deployment.command("resume")
    began, ticks = time.time(), cpu_ticks()
    looks_at_rest = dict.fromkeys(deployment.hosts, 0)
    loads = []
    for minute in range(1, options.minutes + 1):
        for look in range(1, LOOKS_A_MINUTE + 1):
            time.sleep(max(began + 60 * (minute - 1 + look / LOOKS_A_MINUTE) - time.time(), 0))
            for host in deployment.hosts:
                looks_at_rest[host] += not deployment.agent_metrics(host)["marking"]
        loads.append(os.getloadavg()[0])
        content = deployment.command("map")
        (options.out / "maps" / f"{minute}.json").write_text(content)
        kinds = Counter(edge["kind"] for edge in json.loads(content)["edges"])
        print(f"{minute} minutes: edges {dict(kinds)}, agents {deployment.agent_totals()}", flush=True)
    ticks = cpu_ticks() - ticks
    return {
        "agents": {host: deployment.agent_metrics(host) for host in deployment.hosts},
        "at_rest": {
            host: looks / (LOOKS_A_MINUTE * options.minutes) for host, looks in looks_at_rest.items()
        },
        "machine": {
            "cpus": len(os.sched_getaffinity(0)),
            **{kind: round(ticks[kind] / ticks.total(), 4) for kind in ("busy", "stolen")},
            "load_average": round(sum(loads) / len(loads), 1),
        },
    }


def measure(options: argparse.Namespace) -> dict[str, Any]:
    software = ESTATES[options.estate]
    estate = software(make_network(software.description, options.out / "logs"))
    users = estate.start_users(options.load)
    deployment = deploy(options.programs / "ripplemap", estate, options.no_agent)
    stalls = None if options.stalls is None else Stalls(options.stalls)
    run = {
        "estate": options.estate,
        "minutes": options.minutes,
        "load": options.load,
        "no_agent": options.no_agent,
        **watch(deployment, options),
    }
    (options.out / "map.json").write_text(deployment.command("map", "--with-evidence"))
    run["stalls"] = stalls and {"seed": options.stalls, **stalls.stop()}
    deployment.command("verify")
    users.terminate()
    users.wait()
    visits = read_visits(estate.network.log_of(USERS_HOST, "users"))
    run["users"] = {"requests": len(visits), "failed": sum(not visit.answered for visit in visits)}
    for folder in Path("/var/lib/ripplemap").glob("*/collector-*/**/flows") if options.keep_records else []:
        shutil.copytree(folder, options.out / "records" / folder.relative_to("/var/lib/ripplemap"))
    run["suffering"] = sorted(estate.freeze_in_turn(estate.description.services))
    (options.out / "run.json").write_text(json.dumps(run, indent=2) + "\n")
    return report_on(options.out, options.programs)


if __name__ == "__main__":
    run_in_sandbox(measure, parse_arguments())

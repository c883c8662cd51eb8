"""Freezes, kills and slows an estate's services in turn, and scores whom `ripplemap cause` names.

It uses the CPUs that it is started on, so choose about five with taskset. Needs root.
"""

import argparse
import json
import random
import signal
import statistics
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from delay import delayed
from deployment import Deployment
from description import USERS_HOST, Description
from estate import Estate, make_network, send
from funnel import ESTATES
from lab import BIN_DIR, deploy, run_in_sandbox
from measures import read_visits

KINDS = ["freeze", "kill", "lag", "freeze", "kill", "starve"]
LAG_MS = 100
STARVED_S, FED_S = 0.2, 0.05
POLL_S = 2
DEADLINE_S = 60
# An answer counts only if it then stands for this long.
STANDING_S = 10
LONGEST_RECOVERY_S = 30


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("estate", choices=ESTATES, help="tune on the shop, and only report the bank")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the report and logs")
    parser.add_argument("--programs", type=Path, default=BIN_DIR, help="the folder of ripplemap")
    parser.add_argument("--learn", type=float, default=3, metavar="MINUTES")
    parser.add_argument("--calm", type=float, default=10, metavar="MINUTES")
    parser.add_argument("--faults", type=int, default=20, help="how many to draw")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", nargs="+", metavar="KIND:SERVICE", help="such as freeze:cache or lag:dns")
    parser.add_argument("--load", type=float, default=1, help="multiplies the users' request rates")
    options = parser.parse_args()
    services = ESTATES[options.estate].description.services
    for fault in options.only or []:
        if fault.partition(":")[0] not in KINDS or fault.partition(":")[2] not in services:
            parser.error(f"{fault} is no fault of a service of the {options.estate}")
    return options


def draw_faults(description: Description, count: int, seed: int) -> list[tuple[str, str]]:
    """Any service may be frozen or killed. A slow one is an incident only if somebody waits for it."""
    chance = random.Random(seed)
    awaited = {callee for caller, callee in description.waiting if caller not in description.queues}
    may_starve = awaited | {description.entry}
    allowed = {"starve": may_starve, "lag": may_starve - set(description.programs)}
    faults: list[tuple[str, str]] = []
    for number in range(count):
        kind = KINDS[number % len(KINDS)]
        names = set(allowed.get(kind, description.services))
        faults.append((kind, chance.choice(sorted(names - {name for _, name in faults} or names))))
    return faults


@contextmanager
def starved(estate: Estate, name: str) -> Iterator[None]:
    """As under a CPU quota."""
    with estate.frozen(name) as pids:
        over = threading.Event()

    def ration() -> None:
        while not over.wait(FED_S):
            send(signal.SIGSTOP, pids)
            time.sleep(STARVED_S)
            send(signal.SIGCONT, reversed(pids))

    thread = threading.Thread(target=ration)
    thread.start()
    yield
    over.set()
    thread.join()


@contextmanager
def inflicted(estate: Estate, kind: str, name: str) -> Iterator[None]:
    service = estate.description.services[name]
    if kind == "kill":
        estate.kill(name)
        yield
    elif kind == "lag":
        addresses = estate.network.addresses
        rules = [
            (host, "PREROUTING", ["-d", addresses[host], "-p", protocol, "--dport", service["port"]])
            for host in service["hosts"]
            for protocol in ("tcp", "udp")
        ]
        with delayed(estate.network, rules, LAG_MS):
            yield
    else:
        with estate.frozen(name) if kind == "freeze" else starved(estate, name):
            yield
    estate.restart_the_dead()


class Watch:
    """Asks for the cause again and again, and keeps every answer."""

    def __init__(self, deployment: Deployment, log: Path) -> None:
        self._deployment = deployment
        self._log = log

    def answers(self, phase: str, seconds: float) -> Iterator[tuple[float, list[str]]]:
        began = time.time()
        while time.time() + POLL_S < began + seconds:
            time.sleep(POLL_S)
            answer = self._deployment.ask("cause")
            elapsed = round(time.time() - began, 1)
            with self._log.open("a") as log:
                print(json.dumps({"phase": phase, "seconds": elapsed, "answer": answer}), file=log)
            yield elapsed, [cause["service"] for cause in answer["causes"]]


def try_fault(estate: Estate, watch: Watch, kind: str, name: str) -> dict[str, Any]:
    first_since = None
    wrongly_first = set()
    began = time.time()
    with inflicted(estate, kind, name):
        for elapsed, named in watch.answers(f"{kind}:{name}", DEADLINE_S + STANDING_S + 2 * POLL_S):
            first_since = (first_since or elapsed) if named[:1] == [name] else None
            wrongly_first |= set(named[:1]) - {name}
            if elapsed >= (first_since + STANDING_S if first_since else DEADLINE_S):
                break
        ended = time.time()
    estate.await_health()
    calm = (elapsed for elapsed, named in watch.answers("recovery", LONGEST_RECOVERY_S) if not named)
    recovery_s = next(calm, None)
    visits = [v for v in read_visits(estate.network.log_of(USERS_HOST, "users")) if began < v.start < ended]
    return {
        "fault": f"{kind}:{name}",
        "found": first_since is not None and first_since <= DEADLINE_S,
        "seconds": first_since,
        "named": named,
        "wrongly_first": sorted(wrongly_first),
        "recovery_s": recovery_s,
        "users_hit": round(sum(not v.answered or v.seconds > 1 for v in visits) / max(len(visits), 1), 2),
    }


def measure(options: argparse.Namespace) -> dict[str, Any]:
    software = ESTATES[options.estate]
    estate = software(make_network(software.description, options.out / "logs"))
    estate.start_users(options.load)
    deployment = deploy(options.programs / "ripplemap", estate)
    deployment.command("resume")
    time.sleep(60 * options.learn)
    watch = Watch(deployment, options.out / "answers.jsonl")
    calm = [named for _, named in watch.answers("calm", 60 * options.calm)]
    # A machine that is itself short of CPU makes real incidents.
    by_time: dict[float, list[float]] = defaultdict(list)
    for visit in read_visits(estate.network.log_of(USERS_HOST, "users")):
        by_time[visit.start // 30].append(visit.seconds)
    medians_ms = [round(1000 * statistics.median(seconds)) for seconds in by_time.values()]
    print(f"the users' median latency in each half minute so far: {medians_ms} ms")
    named_in_calm = sorted({name for named in calm for name in named})
    print(f"calm: {sum(map(bool, calm))} of {len(calm)} answers name a service {named_in_calm}", flush=True)
    (options.out / "health.txt").write_text(deployment.command("health", "--limit=100"))
    chosen = [fault.split(":") for fault in options.only or []]
    outcomes = []
    for kind, name in chosen or draw_faults(estate.description, options.faults, options.seed):
        outcomes.append(try_fault(estate, watch, kind, name))
        print(json.dumps(outcomes[-1]), flush=True)
    found = sum(outcome["found"] for outcome in outcomes)
    print(f"The culprit came first within {DEADLINE_S} s in {found} of {len(outcomes)} faults.")
    return {"calm": {"answers": len(calm), "named": named_in_calm}, "found": found, "faults": outcomes}


if __name__ == "__main__":
    run_in_sandbox(measure, parse_arguments())

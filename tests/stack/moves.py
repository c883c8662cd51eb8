"""Asks `ripplemap move` what some moves would cost the users, and then delays every call across each cut.

It uses the CPUs that it is started on, so choose about five with taskset. Needs root.
"""

import argparse
import dataclasses
import json
import random
import statistics
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from delay import Rule, delayed
from description import USERS_HOST, Description, calls_in
from estate import Estate, make_network
from funnel import ESTATES
from lab import BIN_DIR, deploy, run_in_sandbox
from measures import Visit, read_visits
from network import CONTAINER_ADDRESS
from stack import CONTAINER, SHOP

ROUND_TRIPS_MS = [20, 10]
SETTLING_S = 2
BLOCK_S = 2


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("estate", choices=ESTATES, help="tune on the shop, and only report the bank")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the report and logs")
    parser.add_argument("--programs", type=Path, default=BIN_DIR, help="the folder of ripplemap")
    parser.add_argument("--learn", type=float, default=5, metavar="MINUTES")
    parser.add_argument("--moves", type=int, default=10)
    parser.add_argument("--seconds", type=float, default=20, help="for which each move is measured")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--load", type=float, default=1, help="multiplies the users' request rates")
    return parser.parse_args()


def draw_moves(description: Description, count: int, seed: int) -> list[tuple[list[str], int]]:
    """Each has a service that the users wait for, and up to three neighbours. No Unix socket can be cut."""
    chance = random.Random(seed)
    awaited = sorted(callee for caller, callee in description.waiting if caller == description.entry)
    tied = [set(pair) for pair in description.calls if pair[1] in description.programs]
    moves: list[tuple[list[str], int]] = []
    while len(moves) < count:
        moved = {chance.choice(awaited)}
        for _ in range(chance.randrange(4)):
            near = {name for pair in description.calls if moved & set(pair) for name in pair}
            moved.add(chance.choice(sorted(near - {description.entry})))
        moved = moved.union(*(pair for pair in tied if pair & moved))
        if all(sorted(moved) != names for names, _ in moves):
            moves.append((sorted(moved), ROUND_TRIPS_MS[len(moves) % len(ROUND_TRIPS_MS)]))
    return moves


def rules_for(estate: Estate, moved: list[str]) -> list[Rule]:
    """A caller's packets get the whole round trip, since only they show whose they are."""
    description, addresses = estate.description, estate.network.addresses
    rules: list[Rule] = []
    for caller, callee in sorted({pair for pair, _ in description.configured_calls()}):
        if (caller in moved) == (callee in moved):
            continue
        server = description.services[callee]
        for host in description.services[caller]["hosts"]:
            chain, source = "OUTPUT", ["-m", "cgroup", "--path", f"{host}/system.slice/{caller}.service"]
            if (description, caller) == (SHOP, CONTAINER):
                chain, source = "PREROUTING", ["-s", CONTAINER_ADDRESS]
            rules += [
                (host, chain, [*source, "-d", addresses[at], "-p", kind, "--dport", server["port"]])
                for at in server["hosts"]
                for kind in ("tcp", "udp")
            ]
    return rules


def mean_ms(description: Description, visits: list[Visit], period: tuple[float, float]) -> float:
    """Each page counts by its usual share, and by the median of its means in short blocks of time.

    So neither the luck of the mix nor a stall of the machine moves it much.
    """
    blocks: dict[str, dict[float, list[float]]] = defaultdict(lambda: defaultdict(list))
    for visit in visits:
        if period[0] <= visit.start < period[1]:
            blocks[visit.page][(visit.start - period[0]) // BLOCK_S].append(visit.seconds)
    clients = [client for client in description.mesh["clients"] if USERS_HOST in client["hosts"]]
    pages = [calls_in(client["steps"])[0]["to"].split("/")[1] for client in clients]
    means = [statistics.median(map(statistics.fmean, blocks[page].values())) for page in pages]
    return 1000 * statistics.fmean(means, [client["rate"] for client in clients])


def watch(seconds: float) -> tuple[float, float]:
    time.sleep(SETTLING_S)
    began = time.time()
    time.sleep(seconds)
    return began, time.time()


def measure(options: argparse.Namespace) -> dict[str, Any]:
    software = ESTATES[options.estate]
    description = software.description
    estate = software(make_network(dataclasses.replace(description, plain_hosts=[]), options.out / "logs"))
    estate.start_users(options.load)
    deployment = deploy(options.programs / "ripplemap", estate)
    deployment.command("resume")
    time.sleep(60 * options.learn)
    moves = draw_moves(description, options.moves, options.seed)
    answers = [deployment.ask("move", *moved, f"--rtt={rtt}ms") for moved, rtt in moves]
    (options.out / "answers.json").write_text(json.dumps(answers, indent=2))
    (options.out / "maps/map.json").write_text(deployment.command("map"))
    for node in deployment.nodes.values():
        node.terminate()

    def visits() -> list[Visit]:
        return read_visits(estate.network.log_of(USERS_HOST, "users"))

    outcomes = []
    for (moved, rtt), answer in zip(moves, answers):
        with delayed(estate.network, rules_for(estate, moved), 0):  # the queue itself takes a little time
            before = watch(options.seconds / 2)
        with delayed(estate.network, rules_for(estate, moved), rtt):
            during = watch(options.seconds)
            time.sleep(1)
        estate.await_health()
        usual = mean_ms(description, visits(), before)
        measured = mean_ms(description, visits(), during) - usual
        losses = [entry["loss"] for entry in answer["entries"] if entry["service"] == description.entry]
        loss = losses[0] if losses else {"ms": 0, "least_ms": 0, "most_ms": 0, "text": "nothing"}
        outcomes.append(
            {
                "moved": moved,
                "rtt_ms": rtt,
                "usual_ms": round(usual, 1),
                "measured_ms": round(measured, 1),
                "said": loss["text"],
                "held": loss["least_ms"] <= measured <= loss.get("most_ms", measured),
                "has_ceiling": "most_ms" in loss,
                "error": round(loss["ms"] / measured - 1, 2) if "ms" in loss else None,
            }
        )
        print(json.dumps(outcomes[-1]), flush=True)
    held = sum(outcome["held"] for outcome in outcomes)
    errors = [abs(outcome["error"]) for outcome in outcomes if outcome["error"] is not None]
    error = statistics.median(errors) if errors else None
    print(f"The range held in {held} of {len(outcomes)} moves. {len(errors)} had one estimate.")
    if error is not None:
        print(f"Their median error was {error:.0%}.")
    return {"held": held, "median_error": error, "moves": outcomes}


if __name__ == "__main__":
    run_in_sandbox(measure, parse_arguments())

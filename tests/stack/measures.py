"""Compares what Ripplemap says, and what the users saw, with the stack's configuration."""

import csv
import json
import statistics
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from network import run
from software import SERVICES, STACK_FILE

KINDS = ["calls", "reaches", "precedes"]
Pair = tuple[str, str]


@dataclass(frozen=True)
class Visit:
    start: float
    page: str
    seconds: float
    answered: bool


def configured_calls() -> Iterator[tuple[Pair, bool]]:
    """Yields each call, and whether it opens a TCP connection."""
    for name, service in SERVICES.items():
        for steps in service["endpoints"].values():
            for call in (call for step in steps for call in step.get("calls", [])):
                yield (name, call["to"].split("/")[0]), "reuse" not in call


OPENING_CALLS = {pair for pair, opens in configured_calls() if opens}
UNMARKABLE_CALLS = {pair for pair, _ in configured_calls()} - OPENING_CALLS


def score_map(ripplemesh: Path, file: Path) -> dict[str, Any]:
    score = json.loads(run(ripplemesh, "score", STACK_FILE, file, "--details", "--format=json"))
    missed = {(miss["from"], miss["to"]): miss["reason"] for miss in score["missed"]}
    return {
        "found": len(OPENING_CALLS - missed.keys()),
        "of": len(OPENING_CALLS),
        "published": {kind: score[kind]["published"] for kind in KINDS},
        "false": sorted(f"{claim['from']} {claim['kind']} {claim['to']}" for claim in score["wrong"]),
        "missed": {" -> ".join(pair): missed[pair] for pair in sorted(OPENING_CALLS & missed.keys())},
    }


def unlisted_calls(coverage: Any) -> list[str]:
    """Returns the kept-alive and UDP calls that `coverage` omits for some host of their caller."""
    listed = {
        (row["host"], caller, row["to"], row["transport"])
        for row in coverage["unexplained"]
        for caller in row["candidates"]
    }
    return [
        f"{caller}@{host} -> {callee}"
        for caller, callee in sorted(UNMARKABLE_CALLS)
        for host in SERVICES[caller]["hosts"]
        if (host, caller, callee, "udp" if callee == "dns" else "pooled") not in listed
    ]


def false_alarms(coverage: Any) -> list[str]:
    """Returns the rows of `coverage` whose server is no service. The shop has no such traffic."""
    rows = [row for row in coverage["unexplained"] if not row["to"]]
    return [f"{row['host']} -> {row['server_address']} port {row['port']}" for row in rows]


def read_visits(file: Path) -> list[Visit]:
    with file.open() as rows:
        return [Visit(float(row[0]), row[1], float(row[2]), row[3] == "1") for row in csv.reader(rows)]


def latency(visits: list[Visit], periods: list[tuple[float, float]]) -> dict[str, Any]:
    """Summarizes the visits that started in one of the periods, in all and by page."""
    chosen = [visit for visit in visits if any(start <= visit.start < end for start, end in periods)]
    groups = {"all": chosen}
    for visit in chosen:
        groups.setdefault(visit.page, []).append(visit)
    summary = {}
    for page, group in sorted(groups.items()):
        if len(group) < 2:
            continue
        cuts = statistics.quantiles([1000 * visit.seconds for visit in group], n=100)
        summary[page] = {"requests": len(group), "p50_ms": round(cuts[49], 2), "p99_ms": round(cuts[98], 2)}
    return summary

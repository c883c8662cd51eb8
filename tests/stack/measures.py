"""Compares what Ripplemap says, and what the users saw, with the stack's configuration."""

import csv
import json
import statistics
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from sandbox import run
from stack import AWAITED_CALLS, CALLS, CONSUMER, RECONNECT_LOOKUPS, STACK_FILE, Pair, as_in_the_mesh_file

# The consumer answers nobody, so no answer of its own can wait.
WAITS = {(caller, callee) for caller, callee in CALLS & AWAITED_CALLS if caller != CONSUMER}


@dataclass(frozen=True)
class Visit:
    start: float
    page: str
    seconds: float
    answered: bool


def listed(pairs: set[Pair]) -> list[str]:
    return [" -> ".join(pair) for pair in sorted(pairs)]


def false_claims(ripplemesh: Path, edges: list[Any]) -> list[str]:
    scored = [dict(edge) for edge in edges]
    for edge in scored:
        # The queue does reach its consumer, but doesn't call it.
        if edge["kind"] == "calls" or edge["from"] == CONSUMER:
            edge["from"], edge["to"] = as_in_the_mesh_file((edge["from"], edge["to"]))
    file = Path("/run/scored-map.json")
    file.write_text(json.dumps({"version": 1, "edges": scored}))
    score = json.loads(run(ripplemesh, "score", STACK_FILE, file, "--details", "--format=json"))
    return sorted(f"{claim['from']} {claim['kind']} {claim['to']}" for claim in score["wrong"])


def score_map(ripplemesh: Path, content: Any) -> dict[str, Any]:
    edges = content["edges"]
    proved = {(edge["from"], edge["to"]) for edge in edges if edge["kind"] == "calls"}
    waits = {(edge["from"], edge["to"]) for edge in edges if edge.get("waits")}
    seen = {(row["from"], row["to"]) for row in content["unexplained"] if row.get("from") and row.get("to")}
    return {
        "found": len(CALLS & proved),
        "of": len(CALLS),
        "waits": {"found": len(WAITS & waits), "of": len(WAITS)},
        "reconnect_lookups": {"found": len(RECONNECT_LOOKUPS & proved), "of": len(RECONNECT_LOOKUPS)},
        "published": Counter(edge["kind"] for edge in edges),
        "false": false_claims(ripplemesh, edges),
        "missed": listed(CALLS - proved),
        "unseen": listed(CALLS - proved - seen),
        "wrongly_seen": listed(seen - CALLS - RECONNECT_LOOKUPS),
    }


def false_alarms(content: Any) -> list[str]:
    """Returns the map's unexplained traffic whose server is no service. The shop has no such traffic."""
    rows = [row for row in content["unexplained"] if not row.get("to")]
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

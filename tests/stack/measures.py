"""Compares what Ripplemap says, and what the users saw, with the stack's configuration."""

import csv
import json
import statistics
import tempfile
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from description import Description, listed
from sandbox import run
from stack import AWAITED_CALLS, CALLS, CONSUMER, RECONNECT_LOOKUPS, SHOP

# The consumer answers nobody, so no answer of its own can wait.
WAITS = {(caller, callee) for caller, callee in CALLS & AWAITED_CALLS if caller != CONSUMER}


@dataclass(frozen=True)
class Visit:
    start: float
    page: str
    seconds: float
    answered: bool


def kinds_of(edge: Any) -> list[str]:
    return [edge["kind"], "waits"] if edge.get("waits") else [edge["kind"]]


def false_claims(ripplemesh: Path, description: Description, edges: list[Any]) -> list[tuple[str, str, str]]:
    """Returns the first service, the kind and the second service of each."""

    def turned(claim: Any) -> tuple[str, str]:
        pair = claim["from"], claim["to"]
        # A queue does reach its consumer, but doesn't call it.
        if claim["kind"] == "calls" or claim["from"] in description.queues:
            return description.as_in_the_mesh_file(pair)
        return pair

    scored = [edge | dict(zip(("from", "to"), turned(edge))) for edge in edges]
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        print(json.dumps({"version": 1, "edges": scored}), file=file, flush=True)
        score = json.loads(
            run(ripplemesh, "score", description.file, file.name, "--details", "--format=json")
        )
    wrong = {(claim["from"], claim["kind"], claim["to"]) for claim in score["wrong"]}
    return sorted(
        (edge["from"], kind, edge["to"])
        for edge, as_scored in zip(edges, scored)
        for kind in kinds_of(edge)
        if (as_scored["from"], kind, as_scored["to"]) in wrong
    )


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
        "false": [" ".join(claim) for claim in false_claims(ripplemesh, SHOP, edges)],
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

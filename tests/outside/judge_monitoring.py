"""Judges the edges' metrics, `check` and `diff` by time against the traffic and the maps."""
import collections
import json
from datetime import datetime

from history import Json, breach, events, figures
from joining import NEW_CALL
from monitoring import BROKEN
from truth import Calls, pair_of


def judge_metrics(calls: Calls) -> None:
    """Adds up each counter as Prometheus does, which takes any fall for a restart from 0."""
    last, totals = collections.Counter(), collections.Counter()
    for e in events["metrics"]:
        for caller, callee, text in e["requests"]:
            series, count = (e["node"], caller, callee), float(text)
            totals[series] += count - last[series] * (count >= last[series])
            last[series] = count
    for (node, caller, callee), total in totals.items():
        if caller not in ("unknown", *NEW_CALL):
            figures["edge_counters"] += 1
            if total > (made := len(calls.get(pair_of(caller, callee), ()))):
                breach("M2 no call is counted twice", 0, f"{node}: {total} of {made}, {caller} to {callee}")


def judge_rules(mesh: Json) -> None:
    for e in (e for e in events["check"] if e["t"] > mesh["epoch"] + 90):
        for rule in e["rules"]:
            figures["verdicts_on_rules"] += 1
            right = ["broken"] if rule["name"] == BROKEN["name"] else ["kept", "in doubt"]
            if rule["verdict"] not in right:
                breach("M3 a rule's verdict is right", e["t"], str(rule))


def judge_diffs() -> None:
    versions = {r["version"]: r for r in events["read"] if r["version"]}
    published = {v: datetime.fromisoformat(r["published"]).timestamp() for v, r in versions.items()}

    def edges(version: int) -> set[tuple[str, ...]]:
        found = json.load(open(f'maps/{versions[version]["digest"]}.json')).get("edges", [])
        return {(e["from"], e["to"], e["kind"]) for e in found if e["kind"] != "reaches"}

    for e in events["diff"]:
        before, after = e["versions"]
        figures["diffs"] += 1
        if wrong := [v for v, t in published.items() if (v <= before) != (t <= e["since"])]:
            breach("M4 a time stands for its version", e["t"], f'{e["since"]} gave {before}, despite {wrong}')
        if {before, after} <= versions.keys():
            if odd := (edges(after) - edges(before)) ^ {tuple(a) for a in e["added"] if a[2] != "reaches"}:
                breach("M5 diff lists each new edge", e["t"], f"from {before} to {after}: {min(odd)}")


def judge_monitoring(mesh: Json, calls: Calls) -> None:
    judge_metrics(calls)
    judge_rules(mesh)
    judge_diffs()

"""Judges `health`, the edges' metrics, `check` and `diff` by time against the traffic and the maps."""
import collections
import json
from datetime import datetime

import numpy as np

from history import Json, breach, events, figures
from joining import NEW_CALL
from monitoring import BROKEN

SPAN = 5  # seconds
OLDEST_NOW = 130  # seconds: half a minute's figures, which count for 90 s after they were reported
TOLERANCE = 0.1
Pair = tuple[str, str]


def pair_of(caller: str, callee: str) -> Pair:
    return caller.removeprefix("renamed-"), callee.removeprefix("renamed-")


def times_of_calls(mesh: Json, rows: np.ndarray, hosts: dict[int, str]) -> dict[Pair, np.ndarray]:
    names = {(host, port): name for name, (host, port, _) in mesh["services"].items()}
    times = collections.defaultdict(list)
    for src, caller, dst, port, sent in rows[["src", "caller", "dst", "port", "sent"]].tolist():
        if caller and sent:
            times[names[hosts[src], caller], names[hosts[dst], port]].append(sent / 1e6)
    return {pair: np.sort(found) for pair, found in times.items()}


def rates_by_span(times: np.ndarray, start: float, end: float) -> np.ndarray:
    return np.diff(np.searchsorted(times, np.arange(start // SPAN * SPAN, end + SPAN, SPAN))) / SPAN


def judge_health(mesh: Json, calls: dict[Pair, np.ndarray]) -> None:
    ended = max(times[-1] for times in calls.values())
    for e in (e for e in events["health"] if e["t"] < ended):
        for edge in (edge for edge in e["edges"] if edge["from"] not in ("", *NEW_CALL)):
            if (pair := pair_of(edge["from"], edge["to"])) not in calls:
                breach("M1 health is right or unknown", e["t"], f"{pair} is no call")
                continue
            for period, start in ("now", e["t"] - OLDEST_NOW), ("day", mesh["epoch"] + SPAN):
                said = edge.get(period, {})
                rate, truth = said.get("requests_per_s"), rates_by_span(calls[pair], start, e["t"])
                figures["health_unknown" if rate is None else "health_rates"] += 1
                # A day may begin before the traffic, and a name's calls end when it is changed.
                least = 0 if period == "day" or {"mid-east", "side-east"} & {*pair} else truth.min()
                if rate is not None and not least * (1 - TOLERANCE) <= rate <= truth.max() * (1 + TOLERANCE):
                    text = f"{pair}, {period}: {rate}, not {least} to {truth.max()}"
                    breach("M1 health is right or unknown", e["t"], text)
                if said.get("refusals_per_s"):
                    breach("M1 health is right or unknown", e["t"], f"{pair} was never refused")


def judge_metrics(calls: dict[Pair, np.ndarray]) -> None:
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
            if total > (made := len(calls.get(pair_of(caller, callee), ()))) * (1 + TOLERANCE):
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


def judge_monitoring(mesh: Json, rows: np.ndarray, hosts: dict[int, str]) -> None:
    calls = times_of_calls(mesh, rows, hosts)
    judge_health(mesh, calls)
    judge_metrics(calls)
    judge_rules(mesh)
    judge_diffs()

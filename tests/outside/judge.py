#!/usr/bin/python3
"""Judges the history in the current folder. Uses nothing of Ripplemap's but what its clients were told."""
import itertools
import json
import math
import multiprocessing
import socket
import sys
from bisect import bisect_left
from collections.abc import Callable
from typing import Any

import numpy as np

from cluster import SITES
from history import ROW, Holds, Json, breach, breaches, events, figures, upgraded_at
from judge_amounts import judge_amounts
from judge_delays import judge_delays
from judge_exports import judge_exports
from judge_health import judge_health
from judge_joining import judge_joining
from judge_maps import judge_maps, judge_seen_calls
from judge_monitoring import judge_monitoring
from judge_records import judge_acknowledged, judge_records, judge_shown
from judge_settings import judge_settings
from judge_upgrade import judge_upgrade
from truth import calls_of


def report_recovery(holds: Holds) -> None:
    every = sorted(t / 1e6 for ts in holds.values() for t in ts)
    reads = sorted((r["t"], r["stamp"]) for r in events["read"] if r["via"] != "old")
    fresh = [
        t
        for (t, stamp), best in zip(reads[1:], itertools.accumulate((s for _, s in reads), max))
        if stamp > best
    ]

    def gap(times: Any, f: Json) -> float:
        near = times[max(0, bisect_left(times, f["began"]) - 1):bisect_left(times, f["t"] + 2) + 1]
        return max((b - a for a, b in zip(near, near[1:])), default=math.inf)

    acks = [[a["t"] for a in events["ack"] if a["site"] == s] for s in {a["site"] for a in events["ack"]}]
    print(f'{"seconds":50} lasted  well after  longest without: ack  version  hold  last hold')
    for f in events["fault"]:
        last = max(
            (q["last"] for q in events["quiet"] if f["began"] <= q["began"] <= f["t"]), default=math.nan
        )
        print(
            f'{f["name"]:50} {f["undone"] - f["began"]:6.1f} {f["t"] - f["undone"]:11.1f} '
            f"{max(gap(a, f) for a in acks):21.1f} "
            f"{gap(fresh, f):8.1f} {gap(every, f):5.1f} {last:10.3f}"
        )
        if f["unwell"]:
            breach("C9 recovers by itself", f["t"], str(f["unwell"]))
    for e in events["unwell"]:
        breach("C9 recovers by itself", e["t"], str(e["problems"]))
    for e in events["abandoned"]:
        breach("every fault was played", e["t"], e["why"])
    for c in events["crash"]:
        breach("no node crashes", c["t"], f'{c["node"]} ended with {c["code"]}')


def judge_going_on(holds: Holds) -> None:
    """The others go on without a site, before it is removed and after, and beside a machine that is slow."""
    for e in events["goes_on"]:
        since = e["began"] + 10

        def during(kind: str) -> list[Json]:
            return [one for one in events[kind] if since < one["t"] < e["t"]]

        others = {a["site"] for a in events["ack"]} - {e["lost"]}
        for what, went_on in {
            "acknowledgements": others <= {a["site"] for a in during("ack")},
            "experiments": others <= {site for s in during("status") for site in s["running"]},
            "holds": any(since < t / 1e6 < e["t"] for times in holds.values() for t in times),
            "changes of the catalog": len({r["stamp"] for r in during("read")}) > 1,
            "changes of a budget": any(b["ok"] for b in during("budget")),
        }.items():
            figures["checks_without_a_site" if e["lost"] else "checks_beside_a_slow_machine"] += 1
            if not went_on:
                breach("S1 S2 the cluster goes on without a site or a machine", e["t"], f"no {what}")


def apart(judge: Callable[..., Any], *arguments: Any) -> Callable[[], Any]:
    """Starts a judge in a process of its own. What it returns waits for that, and takes in its findings."""
    reader, writer = multiprocessing.Pipe(duplex=False)

    def work() -> None:
        breaches.clear()
        figures.clear()
        writer.send((judge(*arguments), breaches, figures))

    def finish() -> Any:
        result, found, counted = reader.recv()
        for promise, texts in found.items():
            breaches[promise] += texts
        figures.update(counted)
        return result

    multiprocessing.get_context("fork").Process(target=work, daemon=True).start()
    writer.close()
    return finish


def main() -> int:
    for text in open("history.jsonl"):
        events[(event := json.loads(text))["kind"]].append(event)
    mesh, rows = events["mesh"][0], np.fromfile("rows", ROW)
    hosts = {int.from_bytes(socket.inet_aton(a), "big"): h for h, a in mesh["hosts"].items()}
    figures["faults"] = len(events["fault"])
    for kind in "radius", "rates":  # of which the older release promised other things
        events[kind] = [e for e in events[kind] if e["t"] > upgraded_at("controller-1")]
    sites = [apart(judge_records, rows, hosts, site) for site in SITES]
    exports, upgrade = apart(judge_exports), apart(judge_upgrade)
    holds = judge_delays(rows, hosts)
    judge_shown()
    judge_acknowledged()
    judge_maps(mesh)
    judge_settings()
    judge_joining(mesh)
    calls = calls_of(mesh, rows, hosts)
    judge_health(mesh, calls)
    judge_monitoring(mesh, calls)
    judge_amounts(mesh, calls)
    judge_going_on(holds)
    exports()
    upgrade()
    judge_seen_calls(mesh, rows, hosts, {span for complete in sites for span in complete()})
    report_recovery(holds)
    for name in (
        "holds",
        "holds_on_long_requests",
        "holds_by_callers",
        "acked_records",
        "queries",
        "connections_compared",
        "channel_spans_compared",
        "claims",
        "waits",
        "depends",
        "drives",
        "reads",
        "confirmed_changes",
        "records_shown_before",
        "health_rates",
        "health_refusals",
        "health_latencies",
        "map_rates",
        "rate_ranges",
        "radius_shares",
        "ends_of_gains",
        "edge_counters",
        "diffs",
        "exports_stored",
        "export_drops_due_to_be_counted",
        "adopted_services",
        "verdicts_on_rules",
    ):
        if not figures[name]:
            breach("the run looked at something", 0, f"no {name}")
    for promise, found in breaches.items():
        print(f'BREACH of "{promise}", {len(found)} times:', *found[:6], sep="\n  ")
    print(
        "FAIL" if breaches else "PASS",
        f"breaches={sum(map(len, breaches.values()))}",
        *(f"{k}={v}" for k, v in figures.items()),
    )
    return int(bool(breaches))


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/python3
"""Shows where a cluster's time goes in each span, on machines that have one role each.

`sample` runs on every server beside `ripplemesh bench estate start`, and needs only Python's own library.
`table` joins the samples. For each phase it prints when half, 90% and all of the machines had finished,
what the machines did until then, and how the last ones differ from the rest.
"""

import argparse
import gzip
import json
import os
import re
import time
import urllib.request
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import median

SPAN_S = 5
PERIOD_S = 0.2
# Agents also ship a little between their seals, so a collector's burst counts as over at this share.
BURST_SHARE = 0.95
USES = ["computing", "own kernel time", "network and others", "disk", "stolen", "waiting"]

Sample = dict[str, float]


def machine_counts() -> Sample:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, idle, iowait, irq, softirq, steal = (t / os.sysconf("SC_CLK_TCK") for t in ticks)
    return {"busy": user + nice + system + irq + softirq, "waiting": idle, "disk": iowait, "stolen": steal}


def process_counts(config: Path, known: dict[Path, Path]) -> Sample:
    if config not in known or not known[config].exists():
        for command in Path("/proc").glob("[0-9]*/cmdline"):
            if os.fsencode(config) in command.read_bytes().split(b"\0"):
                known[config] = command.parent
    words = (known[config] / "stat").read_text().rpartition(")")[2].split()
    user, system = (int(word) / os.sysconf("SC_CLK_TCK") for word in words[11:13])
    return {"computing": user, "own kernel time": system}


def scrape(config: Path) -> Sample:
    address = re.findall(r"^metrics_listen: (\S+)", config.read_text(), re.MULTILINE)[0]
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=1) as reply:
        pairs = re.findall(r"^ripplemap_(\w+) (\S+)$", reply.read().decode(), re.MULTILINE)
    return {name: float(value) for name, value in pairs}


def sample(args: argparse.Namespace) -> None:
    known: dict[Path, Path] = {}
    series: dict[str, list[Sample]] = {}
    time.sleep(max(0, args.at - time.time()))
    configs = [c for c in args.data.glob("nodes/*/config.yaml") if "etcd" not in c.parent.name]
    while time.time() < args.at + args.seconds:
        for config in configs:
            try:
                counts = {"at": time.time() - args.at, **machine_counts(), **process_counts(config, known)}
                series.setdefault(config.parent.name, []).append(counts | scrape(config))
            except (OSError, KeyError):
                continue  # the node is down
        time.sleep(PERIOD_S - time.time() % PERIOD_S)
    args.out.write_bytes(gzip.compress(json.dumps(series).encode()))


@dataclass
class Node:
    name: str
    samples: list[Sample]

    def between(self, start: float, end: float) -> list[Sample]:
        first, last = (bisect_left(self.samples, t, key=lambda s: s["at"]) for t in (start, end))
        return self.samples[slice(min(first, len(self.samples) - 1), last + 1)]

    def rise(self, name: str, start: float, end: float) -> float:
        return sum(max(0, b.get(name, 0) - a.get(name, 0)) for a, b in pairwise(self.between(start, end)))

    def uses(self, start: float, end: float) -> Counter[str]:
        spent = {name: self.rise(name, start, end) for name in [*USES, "busy"]}
        own = spent["computing"] + spent["own kernel time"]
        spent["network and others"] = max(0, spent.pop("busy") - own)
        return Counter(spent)


def stored(node: Node, end: float) -> float:
    name = "collector_records_total"
    samples = node.between(end, end + SPAN_S)
    enough = samples[0].get(name, 0) + BURST_SHARE * node.rise(name, end, end + SPAN_S)
    return next((s["at"] for s in samples if s.get(name, 0) >= enough), end + SPAN_S) - end


def analysed(node: Node, end: float) -> float:
    return median(s.get("detector_lag_seconds", 0) for s in node.between(end + SPAN_S, end + 2 * SPAN_S))


def mean_of(histogram: str) -> Callable[[Node, float], float]:
    def mean(node: Node, end: float) -> float:
        total, count = (node.rise(f"{histogram}_{part}", end, end + SPAN_S) for part in ("sum", "count"))
        return total / count if count else 0

    return mean


@dataclass
class Phase:
    title: str
    role: str
    finished: Callable[[Node, float], float]
    work: str  # the counter that measures a machine's share of it
    from_span_end: bool = True


def timed(title: str, histogram: str) -> Phase:
    return Phase(title, "controller", mean_of(histogram), f"{histogram}_count", from_span_end=False)


PHASES = [
    Phase("Storing, from the span's end", "collector", stored, "collector_records_total"),
    Phase("Analysis, from the span's end", "detector", analysed, "detector_records_total"),
    timed("A shard's round", "shard_round_seconds"),
    timed("Publishing, by the leader", "publish_seconds"),
]


def describe_last(phase: Phase, nodes: list[Node], lasts: Counter[str], start: float, end: float) -> str:
    name, times = lasts.most_common(1)[0]
    work = {node.name: node.rise(phase.work, start, end) for node in nodes}
    cost = {node.name: node.rise("computing", start, end) / work[node.name] for node in nodes}
    more_work, slower = (figures[name] / median(figures.values()) for figures in (work, cost))
    return (
        f"{name} in {times} of {lasts.total()} spans, with {more_work:.2f} times the median's work, "
        f"at {slower:.2f} times its CPU for each unit"
    )


def row(phase: Phase, nodes: list[Node], start: int, end: int) -> list[str]:
    nodes = [node for node in nodes if phase.role in node.name and node.rise(phase.work, start, end) > 0]
    marks: list[list[float]] = []
    spent: Counter[str] = Counter()
    lasts: Counter[str] = Counter()
    for span_end in range(start, end, SPAN_S):
        times = sorted((t, node.name) for node in nodes if (t := phase.finished(node, span_end)) > 0)
        if not times:
            continue
        marks.append([times[min(len(times) - 1, int(share * len(times)))][0] for share in (0.5, 0.9, 1)])
        lasts[times[-1][1]] += 1
        until = span_end + (min(marks[-1][1], SPAN_S) if phase.from_span_end else SPAN_S)
        for node in nodes:
            spent.update(node.uses(span_end, until))
    return [
        f"{phase.title} (on {len(nodes)})",
        *(f"{median(column):.2f}" for column in zip(*marks, strict=True)),
        *(f"{spent[use] / spent.total():.0%}" for use in USES),
        describe_last(phase, nodes, lasts, start, end),
    ]


def table(args: argparse.Namespace) -> None:
    nodes = [
        Node(name, samples)
        for file in sorted(args.folder.rglob("samples.json.gz"))
        for name, samples in json.loads(gzip.decompress(file.read_bytes())).items()
        if samples
    ]
    header = ["phase", "half, s", "90%, s", "last, s", *USES, "most often last"]
    rows = [row(phase, nodes, args.start, args.end) for phase in PHASES]
    for cells in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(cells) + " |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sampling = commands.add_parser("sample", help="sample this machine's nodes")
    sampling.add_argument("--data", type=Path, required=True, help="as given to `bench estate start`")
    sampling.add_argument("--at", type=int, required=True, help="the same Unix time, a multiple of five")
    sampling.add_argument("--seconds", type=int, required=True)
    sampling.add_argument("--out", type=Path, required=True, help="a file named samples.json.gz")
    sampling.set_defaults(run=sample)
    joining = commands.add_parser("table", help="print the table for all samples under a folder")
    joining.add_argument("folder", type=Path)
    joining.add_argument("--start", type=int, default=120, help="seconds into the run, a multiple of five")
    joining.add_argument("--end", type=int, default=170)
    joining.set_defaults(run=table)
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()

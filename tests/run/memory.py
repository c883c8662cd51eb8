#!/usr/bin/env python3
"""Runs a whole cluster under steady traffic for hours, and shows whether each role's memory levels off.

    sudo tests/run/memory.py run MESH --out DIR --minutes 120
    tests/run/memory.py show DIR        # also while it runs
"""

import argparse
import collections
import csv
import pathlib
import re
import statistics
import subprocess
import sys
import time
from typing import Iterator, Optional

PROGRAMS = pathlib.Path(__file__).resolve().parents[2] / "build" / "bin"
PROC = pathlib.Path("/proc")
SAMPLES = "memory.csv"
PERIOD_SECONDS = 15
COLUMNS = 8


def descendants(pid: str) -> Iterator[str]:
    for listing in (PROC / pid / "task").glob("*/children"):
        for child in listing.read_text().split():
            yield child
            yield from descendants(child)


def role_of(pid: str) -> Optional[str]:
    program, *arguments = (PROC / pid / "cmdline").read_text().split("\0")
    if pathlib.Path(program).name == "etcd":
        return "etcd"
    if arguments[:1] != ["serve"]:
        return None
    node = re.search(r"/rm-([a-z]+)-\d+/config", arguments[1])
    return node[1].replace("etcd", "supervisor") if node else "agent"


def sample(root: str) -> Iterator[tuple[str, str, int]]:
    """Each node's role, process ID and anonymous resident KiB. Mapped files are the kernel's to take back."""
    for pid in descendants(root):
        role = role_of(pid)
        resident = re.search(r"RssAnon:\s*(\d+)", (PROC / pid / "status").read_text())
        if role and resident:
            yield role, pid, int(resident[1])


def run(mesh: str, out: pathlib.Path, minutes: int, programs: pathlib.Path) -> int:
    out.mkdir(parents=True)
    command = [programs / "ripplemesh", "run", mesh, "--seconds", 60 * minutes, "--out", out / "run"]
    began = time.monotonic()
    with subprocess.Popen(list(map(str, command))) as lab, open(out / SAMPLES, "w", buffering=1) as file:
        while lab.poll() is None:
            second = round(time.monotonic() - began)
            try:
                csv.writer(file).writerows([(second, *row) for row in sample(str(lab.pid))])
            except (FileNotFoundError, ProcessLookupError):
                pass  # A process or thread ended while it was read.
            time.sleep(PERIOD_SECONDS)
    return lab.returncode


def show(out: pathlib.Path) -> None:
    series: dict[str, list[tuple[float, float]]] = collections.defaultdict(list)
    with open(out / SAMPLES) as file:
        for second, role, _, kib in csv.reader(file):
            series[role].append((int(second) / 60, int(kib) / 1024))
    end = max(points[-1][0] for points in series.values())
    step = end / COLUMNS
    print("Mean MiB of a process, in the stretch up to each minute, and the slope of the last third:")
    print(f"{'':11}" + "".join(f"{step * (i + 1):8.0f}" for i in range(COLUMNS)) + "  MiB an hour")
    for role, points in sorted(series.items()):
        stretches = [[mib for at, mib in points if step * i < at <= step * (i + 1)] for i in range(COLUMNS)]
        last = [point for point in points if point[0] > end * 2 / 3]
        slope = statistics.linear_regression([at for at, _ in last], [mib for _, mib in last]).slope
        means = "".join(f"{statistics.fmean(stretch or [0]):8.1f}" for stretch in stretches)
        print(f"{role:11}{means}{60 * slope:+13.1f}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    running = commands.add_parser("run")
    running.add_argument("mesh")
    running.add_argument("--out", type=pathlib.Path, required=True)
    running.add_argument("--minutes", type=int, default=120)
    running.add_argument("--programs", type=pathlib.Path, default=PROGRAMS)
    commands.add_parser("show").add_argument("out", type=pathlib.Path)
    options = parser.parse_args()
    code = 0
    if options.command == "run":
        code = run(options.mesh, options.out, options.minutes, options.programs)
    show(options.out)
    return code


if __name__ == "__main__":
    sys.exit(main())

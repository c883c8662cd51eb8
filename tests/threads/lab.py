"""Scores the kernel's witnesses on real runtimes. Run it as root, after `scripts/build follow_threads`.

    lab.py record OUT RUNTIME [--cells PATTERN] [--seconds N]   plays the runtime's cells in a sandbox
    lab.py score OUT                                            links what was recorded, and prints a table

`lab.py list` names the runtimes. BIN_DIR is the folder of follow_threads.
"""

import argparse
import asyncio
import contextlib
import os
import pickle
import re
import selectors
import shutil
import subprocess
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import NamedTuple

from driver import CERTIFICATE, Driver, Truth
from scenes import RUNTIMES, Cell

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "stack"))
from sandbox import CGROUPS, START_TIMEOUT_S, enter_sandbox, in_cgroup, run  # noqa: E402

FOLLOW = Path(os.environ.get("BIN_DIR", HERE.parents[1] / "build/bin")) / "follow_threads"
APPS = Path("/run/apps")
UNKNOWN, IGNORED, LINKED, RELEASED = range(4)
DOUBTS = ("unasked", "bypassed", "mingled")
WARMING_REQUESTS = 150
TIMER_MARGIN_US = 5000  # as in the agent


class Row(NamedTuple):
    replied: int
    reply: int
    answer: int
    call: int
    request: int
    witness: int
    closed: int
    resumed: int
    answered: int
    patience: int
    unasked: int
    bypassed: int
    mingled: int


@dataclass
class Score:
    cell: Cell
    # For each callee, and for "inner" calls between two of the runtime's own processes: how many calls there
    # were, how many had each witness, and how many were released for the wrong request.
    calls: Counter[str]
    witnesses: dict[str, Counter[int]]
    misplaced: int = 0
    doubts: Counter[str] = field(default_factory=Counter)  # of the linked calls to B
    timed: Counter[str] = field(default_factory=Counter)  # linked calls whose answers came after a timer

    def share(self, callee: str, witness: int) -> float:
        return self.witnesses[callee][witness] / max(self.calls[callee], 1)

    def untimed_share(self, callee: str) -> float:
        """Of the releases. The services have a timer every 100 ms, which a slow machine lets spoil more."""
        return self.witnesses[callee][RELEASED] / max(self.calls[callee] - self.timed[callee], 1)

    def false_releases(self) -> int:
        return sum(self.witnesses[callee][RELEASED] for callee in "BCFG" if callee not in self.cell.awaited)


def score(stem: Path) -> Score:
    truth: Truth
    cell, truth = pickle.loads(stem.with_suffix(".truth").read_bytes())
    lines = run(FOLLOW, "link", stem.with_suffix(".events")).splitlines()
    rows = {row.reply: row for row in (Row(*map(int, line.split())) for line in lines)}
    result = Score(cell, Counter(), defaultdict(Counter))
    inner = {row.answer for row in rows.values()} & rows.keys()
    result.calls["inner"] = len(truth.answers) if inner else 0
    result.witnesses["inner"] = Counter(rows[name].witness for name in inner)
    for name, callee, request in truth.replies:
        result.calls[callee] += 1
        if row := rows.get(name):
            result.witnesses[callee][row.witness] += 1
            result.timed[callee] += row.witness == LINKED and row.patience < row.answered + TIMER_MARGIN_US
            if callee == "B" and row.witness >= LINKED:
                result.doubts.update(doubt for doubt in DOUBTS if getattr(row, doubt))
            last = rows.get(row.answer) if inner else row
            if last and row.witness == last.witness == RELEASED and request in truth.answers:
                first, end = truth.answers[request]
                result.misplaced += (last.answer - first) % 2**32 >= (end - first) % 2**32
    return result


def print_table(out: Path) -> None:
    print("Percent of calls that were released/linked/ignored. Counts of wrong releases are on the right.")
    callees = [f"{name:>12}" for name in ("B", "C", "inner", "F")]
    print(f"{'':30}{'calls':>6}", *callees, " false misplaced", *DOUBTS)
    for truth in sorted(out.glob("*.truth")):
        result = score(truth)
        shares = [
            "/".join(f"{100 * result.share(callee, witness):.0f}" for witness in (RELEASED, LINKED, IGNORED))
            if result.calls[callee]
            else "-"
            for callee in ("B", "C", "inner", "F")
        ]
        wrong = f"{result.false_releases():6}{result.misplaced:10}"
        doubts = [f"{result.doubts[doubt]:{len(doubt)}}" for doubt in DOUBTS]
        print(f"{truth.stem:30}{result.calls['B']:6}", *(f"{share:>12}" for share in shares), wrong, *doubts)


async def play(out: Path, name: str, cells: list[Cell], seconds: float) -> None:
    runtime = RUNTIMES[name]
    driver = Driver(runtime.reached_by, cells[0])
    await driver.listen()
    with open(out / f"{name}.log", "w") as log:
        for command in runtime.commands:
            words = [*in_cgroup(CGROUPS / "service"), *command.split()]
            subprocess.Popen(words, cwd=APPS, stdout=log, stderr=log)
    warming = replace(runtime.cells[0], work_ms=0, rate=100)
    async with asyncio.timeout(START_TIMEOUT_S):
        while not driver.truth.answers:
            with contextlib.suppress(OSError, EOFError, TimeoutError):
                await asyncio.sleep(0.3)
                await asyncio.wait_for(driver.ask(), 5)
    await driver.play(warming, WARMING_REQUESTS)
    for cell in cells:
        stem = out / f"{name}_{cell.name}"
        recorder = await asyncio.create_subprocess_exec(
            FOLLOW, "record", stem.with_suffix(".events"), stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        if not recorder.stdout or await recorder.stdout.readline() != b"ready\n":
            raise RuntimeError("follow_threads did not start")
        truth = await driver.play(cell, round(cell.rate * seconds))
        await recorder.communicate(b"\n")
        stem.with_suffix(".truth").write_bytes(pickle.dumps((cell, truth)))


def record(out: Path, name: str, pattern: str, seconds: float) -> None:
    cells = [cell for cell in RUNTIMES[name].cells if re.search(pattern, cell.name)]
    if not cells:
        return
    enter_sandbox()
    out.mkdir(parents=True, exist_ok=True)
    run("ip", "link", "set", "lo", "up")
    shutil.copytree(HERE / "apps", APPS)
    key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", CERTIFICATE]
    names = ["-subj", "/CN=lab", "-addext", "subjectAltName=IP:127.0.0.1"]
    run("openssl", "req", "-x509", *key, *names, "-out", CERTIFICATE)
    subprocess.run(RUNTIMES[name].build, shell=True, cwd=APPS, check=True)
    # select() takes its timeout in microseconds, and epoll in milliseconds.
    asyncio.SelectorEventLoop(selectors.SelectSelector()).run_until_complete(play(out, name, cells, seconds))
    os._exit(0)  # which ends the sandbox, with the connections that are still open


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("command", choices=["list", "record", "score"])
    parser.add_argument("out", nargs="?", type=Path, default=Path("build/threads-lab"))
    parser.add_argument("runtime", nargs="?", choices=RUNTIMES, default="node")
    parser.add_argument("--cells", default="")
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    if arguments.command == "list":
        print(*RUNTIMES, sep="\n")
    elif arguments.command == "record":
        record(arguments.out.resolve(), arguments.runtime, arguments.cells, arguments.seconds)
    else:
        print_table(arguments.out)


if __name__ == "__main__":
    main()

#!/usr/bin/python3
"""Falsifies copies of the history in the current folder, and demands that the judge notices each lie."""
import json
import pathlib
import random
import re
import sys
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from subprocess import PIPE, run

import numpy as np

from history import ROW, Json

JUDGE = pathlib.Path(__file__).resolve().parent / "judge.py"
AT_ONCE = 2
Lie = Callable[["Copy"], None]


class Copy:
    """A history whose files are links to the real ones, until they are written."""

    def __init__(self, folder: str) -> None:
        self.folder, self.dice = pathlib.Path(folder), random.Random(1)
        (self.folder / "maps").mkdir()
        for pattern in "rows", "stalls", "left", "*.jsonl", "maps/*":
            for path in pathlib.Path().glob(pattern):
                (self.folder / path).symlink_to(path.resolve())
        self.events = [json.loads(line) for line in open("history.jsonl")]

    def of(self, kind: str) -> list[Json]:
        return [e for e in self.events if e["kind"] == kind]

    def write(self, path: str | pathlib.Path, text: str) -> None:
        (self.folder / path).unlink()
        (self.folder / path).write_text(text)

    def judge(self) -> dict[str, int]:
        self.write("history.jsonl", "".join(json.dumps(e) + "\n" for e in self.events))
        said = run([sys.executable, "-B", JUDGE], cwd=self.folder, stdout=PIPE, text=True)
        return {promise: int(n) for promise, n in re.findall(r'BREACH of "(.*)", (\d+) times', said.stdout)}


def scaled(find: Callable[[Copy], Iterator[Json]], field: str, factor: float) -> Lie:
    """Changes one figure of one answer."""

    def lie(copy: Copy) -> None:
        copy.dice.choice([found for found in find(copy) if found.get(field)])[field] *= factor

    return lie


def health_of(name: str) -> Callable[[Copy], Iterator[Json]]:
    return lambda copy: (c.get("now", {}) for e in copy.of("health") for c in e["edges"] if c["from"] == name)


def rates(copy: Copy) -> Iterator[Json]:
    return (said for e in copy.of("rates") for said in e["rates"] if said["pair"] == ["anyone", "frugal"])


def ranges(end: str, factor: float) -> Lie:
    """Changes all of one service's ranges, since one in a thousand may miss."""

    def lie(copy: Copy) -> None:
        for said in (said for said in rates(copy) if end in said):
            said[end] *= factor

    return lie


def rows_of(failed: str) -> Callable[[Copy], Iterator[Json]]:
    return lambda copy: (row for e in copy.of("radius") if e["name"] == failed for row in e["affected"])


def row_left_out(copy: Copy) -> None:
    [e for e in copy.of("radius") if e["name"] == "frugal"][-1]["affected"].clear()


def false_wait(copy: Copy) -> None:
    next(rows_of("audit-east")(copy))["basis"] = "measured"


def gains(field: str, value: float) -> Lie:
    """Changes four of the last version's intervals. Chance may explain fewer."""

    def lie(copy: Copy) -> None:
        path = "maps/{digest}.json".format(**max(copy.of("read"), key=lambda r: r["version"]))
        found = json.load(open(path))
        for edge in [e for e in found["edges"] if "gain" in e and not re.search("sink|gone", e["to"])][:4]:
            edge[field] = value
        copy.write(path, json.dumps(found))

    return lie


def late_hold(copy: Copy) -> None:
    """Says that the detectors died 6 s before the first fault, so the last second of holds is late."""
    stop, first = next(q for q in copy.of("quiet") if q["grace"] > 2), copy.of("fault")[0]["began"]
    stop.update(began=first - 6, t=first)


def second_holder(copy: Copy) -> None:
    """Holds one in 40 of a minute's calls to `managed`."""
    rows = np.fromfile("rows", ROW)
    minute = (rows["start"][-1] // 60_000_000 - 1) * 60_000_000
    calls = np.flatnonzero((rows["port"] == 8600) & (rows["start"] >= minute))
    rows["reply"][calls[::40]] = 2000
    (copy.folder / "rows").unlink()
    rows.tofile(copy.folder / "rows")


def false_drives(copy: Copy) -> None:
    path = "maps/{digest}.json".format(**max(copy.of("read"), key=lambda r: r["version"]))
    found = json.load(open(path))
    next(e for e in found["edges"] if e["kind"] == "drives")["to"] = "decoy-north"
    copy.write(path, json.dumps(found))


def rounded_early(copy: Copy) -> None:
    records = open("flows-east.jsonl").readlines()
    recent = max(json.loads(text)["span"] for text in records[::1000]) - 24
    for i in (i for i, text in enumerate(records) if f'"span":{recent},' in text):
        records[i] = re.sub(r'\d{3}Z"', '000Z"', records[i])
    copy.write("flows-east.jsonl", "".join(records))


def nothing_published(copy: Copy) -> None:
    hang = next(e for e in copy.of("goes_on") if not e["lost"])
    copy.events = [e for e in copy.events if e["kind"] != "read" or not hang["began"] < e["t"] < hang["t"]]


def deleted(pattern: str, lines: int = 1, ever_shown: bool = True) -> Lie:
    """Takes a random record, or a whole message of them, out of the last query."""

    def lie(copy: Copy) -> None:
        records = open("flows-east.jsonl").readlines()
        fitting = [i for i, text in enumerate(records) if re.search(pattern, text)]
        first = copy.dice.randrange(0, len(fitting), lines)
        for i in fitting[first:first + lines]:
            key, records[i] = "{kind} {host} {span}".format(**json.loads(records[i])), ""
            for e in copy.of("remaining") + copy.of("shown") * (not ever_shown):
                if key in e["counts"]:
                    e["counts"][key] -= 1
        copy.write("flows-east.jsonl", "".join(records))

    return lie


LIES = {
    "a hold over 5 s after the detectors died": ("B4", late_hold),
    "an export vanishes": ("R1", deleted('"connection","host":"exporter')),
    "a trial vanishes": ("R1", deleted('"reply_trial"')),
    "an export is never stored": ("X1", deleted('"connection","host":"exporter', ever_shown=False)),
    "a message is never stored": ("X1", deleted('"connection","host":"exporter-east-0', 4, ever_shown=False)),
    "a caller's record is never stored": (
        "R2|B5", deleted('"connection","host":"east1","direction":"outbound".*:8002,', ever_shown=False)
    ),
    "intervals end too low": ("G1", gains("gain_high", 0.4)),
    "intervals begin too high": ("G1", gains("gain_low", 1.1)),
    "refusals are hidden": ("M1", scaled(health_of("hopeful"), "refusals_per_s", 0)),
    "refusals are doubled": ("M1", scaled(health_of("hopeful"), "refusals_per_s", 2)),
    "a median is too low": ("M1", scaled(health_of("patron"), "p50_ms", 0.6)),
    "a median is too high": ("M1", scaled(health_of("patron"), "p50_ms", 1.6)),
    "a rate is too low": ("M6", scaled(rates, "guess", 0.8)),
    "a rate is too high": ("M6", scaled(rates, "guess", 1.2)),
    "a range ends too low": ("M6", ranges("high", 0.5)),
    "a range begins too high": ("M6", ranges("low", 2)),
    "each caller takes the whole budget of a host with no agent": ("B2", second_holder),
    "a neighbour's call is said to be driven": ("B7", false_drives),
    "starts are rounded too early": ("R2", rounded_early),
    "nothing is published beside a hanging disk": ("S1", nothing_published),
    "a share is halved": ("M7", scaled(rows_of("frugal"), "estimated_share", 0.5)),
    "a caller is left out": ("M7", row_left_out),
    "a background call is called measured": ("M7", false_wait),
}


def judged(name: str) -> dict[str, int]:
    with tempfile.TemporaryDirectory() as folder:
        copy = Copy(folder)
        if name:
            LIES[name][1](copy)
        return copy.judge()


def main() -> int:
    names, missed = [name for name in LIES if re.search("|".join(sys.argv[1:]), name)], 0
    with ProcessPoolExecutor(AT_ONCE) as pool:
        verdicts = pool.map(judged, ["", *names])
        honest = next(verdicts)
        for name, found in zip(names, verdicts):
            noticed = any(re.match(LIES[name][0], p) and n > honest.get(p, 0) for p, n in found.items())
            print("noticed" if noticed else "MISSED ", name, flush=True)
            missed += not noticed
    return int(missed > 0)


if __name__ == "__main__":
    sys.exit(main())

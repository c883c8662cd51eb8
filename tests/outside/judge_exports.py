"""Judges that each exported record is stored once, or was lost to a fault and counted as the manual says."""
import collections
import glob
import math
from dataclasses import dataclass, field
from signal import SIGCONT, SIGKILL, SIGSTOP

from exporters import DELAY, IN_MESSAGE, number_of
from history import Json, breach, events, figures

KEPT, ONCE = "X1 an exported record is kept or counted", "X2 an exported record is shown once"
UNSYNCED = 0.1  # seconds
WAITING = 5 + DELAY + 5  # seconds until queries show a record: its span, the delay, and the manual's 5
COUNTED_WITHIN = 2  # seconds. The peers' count of what waits on a disk may be as old
AFTER_A_CRASH = "crash", "collector down"


@dataclass
class Run:
    """One process of a collector, with what became of it and its disk before the next one opened its port."""

    began: float
    asked: float = 0  # for its counts, for the last time
    counts: dict[str, float] = field(default_factory=dict)
    ended: float = math.inf
    crashed: bool = False
    wiped: bool = False
    damaged: bool = False
    heir: "Run | None" = None  # the next process, if no other started between them
    survivor: "Run | None" = None  # the next that lived to tell its counts

    def spend(self, due: float, address: str, causes: tuple[str, ...]) -> float:
        """Returns what is still due. Each count stands for one lost record, so none is used twice."""
        for cause in causes:
            for key, count in self.counts.items():
                if f'cause="{cause}"' in key and (f'"{address}"' in key or 'exporter=""' in key):
                    self.counts[key], due = max(0, count - due), max(0, due - count)
        return due


def is_killed(name: str, t: float) -> bool:
    """A killed process keeps its port for a moment, but reads nothing."""
    starts = (e["t"] for e in events["start"] if e["node"] == name)
    kills = (e["t"] for e in events["signal"] if name in e["nodes"] and e["number"] == SIGKILL)
    return max((k for k in kills if k < t), default=0) > max(s for s in starts if s < t)


def runs_of(name: str) -> dict[int, Run]:
    runs = {}
    for e in events["export"]:
        for node, process, _ in e["copies"]:
            if node == name and process and process not in runs and not is_killed(name, e["t"]):
                runs[process] = Run(e["t"])
    for e in events["drops"]:
        if e["node"] == name and e["process"] in runs:
            runs[e["process"]].asked, runs[e["process"]].counts = e["began"], dict(e["counts"])
    for run, later in zip(runs.values(), [*runs.values(), Run(math.inf)][1:]):
        def between(kind: str) -> list[Json]:
            own = (e for e in events[kind] if name in e.get("nodes", [e.get("node")]))
            return [e for e in own if run.began < e["t"] < later.began]

        for e in between("signal"):
            run.ended = math.inf if e["number"] == SIGCONT else min(run.ended, e["t"])
            if e["number"] not in (SIGSTOP, SIGCONT):
                run.crashed = e["number"] == SIGKILL
                break
        run.wiped, run.damaged = bool(between("wiped")), bool(between("damaged"))
        run.heir = later if len(between("start")) == 1 else None
        run.survivor = next((r for r in runs.values() if r.began > run.began and r.asked), None)
    return runs


def who_counts(run: Run, t: float) -> tuple[Run | None, tuple[str, ...]]:
    """Which process must count a lost record that was sent at `t`, and under which causes. None can't."""
    well = max((f["began"] for f in events["fault"] if f["began"] < run.ended < f["t"]), default=run.ended)
    heir = run.heir if run.heir and run.heir.asked > run.heir.began + COUNTED_WITHIN else None
    was_gone = t > run.ended - UNSYNCED * run.crashed
    if was_gone and any(run.began < e["began"] for e in events["upgraded"]):
        return None, ()  # 0.4.0 saved no sequence numbers, as its manual says
    if t > well - WAITING and run.wiped:  # the sequence numbers went with the disk
        return heir if t < run.ended - COUNTED_WITHIN else None, ("lost disk", *AFTER_A_CRASH)
    if t > well - WAITING and run.damaged:
        return heir, ("damaged log", *AFTER_A_CRASH)
    if was_gone or t > well - WAITING and run.crashed and heir:
        return heir, AFTER_A_CRASH
    if run.crashed and not run.asked:  # in a crash loop, so nobody could read its own counts
        return run.survivor or run, AFTER_A_CRASH
    return run, ("loss", "no room")


def judge_exports() -> None:
    stored = collections.Counter(
        number_of(text)
        for path in glob.glob("flows-*.jsonl")
        for text in open(path)
        if '"connection","host":"exporter-' in text
    )
    runs = {name: runs_of(name) for name in {name for e in events["exporter"] for name in e["collectors"]}}
    heard, withheld, lost = set(), [], []
    for e in events["export"]:
        found = [stored.pop((e["host"], e["first"] + i), 0) for i in range(IN_MESSAGE)]
        figures.update(exported_records=IN_MESSAGE, exports_stored=IN_MESSAGE - found.count(0))
        if max(found) > 1:
            breach(ONCE, e["t"], f'{e["host"]}: {e["first"]} on, {found} times')
        if any(found) and not all(found):
            breach(KEPT, e["t"], f'{e["host"]}: no fault takes part of a message, as from {e["first"]} on')
        for name, process, is_withheld in e["copies"]:
            run = max((r for r in runs[name].values() if r.began <= e["t"]), key=lambda r: r.began)
            if process and is_withheld:
                if (e["host"], process) in heard:
                    withheld.append((e, name, run, ("loss",), e["t"] < run.asked - COUNTED_WITHIN))
                continue
            heard.add((e["host"], process))
            if not any(found):
                counter, causes = who_counts(run, e["t"])
                lost += [(e, name, counter, causes, True)] * bool(counter)
                figures["exports_lost_beyond_counting"] += IN_MESSAGE * (not counter)
    addresses = {e["host"]: e["address"] for e in events["exporter"]}
    uncounted = collections.defaultdict(list)
    for e, name, run, causes, is_due in withheld + lost:  # the withheld first, so that they leave no room
        figures["export_drops_due_to_be_counted"] += IN_MESSAGE * is_due
        if (rest := run.spend(IN_MESSAGE, addresses[e["host"]], causes)) and is_due:
            uncounted[name, run.began, e["host"], causes] += [e["t"]] * int(rest)
    for (name, _, host, causes), times in uncounted.items():
        breach(KEPT, times[0], f'{name} did not count {len(times)} from {host} as {" or ".join(causes)}')
    for record in stored:
        breach(ONCE, 0, f"{record} was never sent")

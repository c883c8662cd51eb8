"""Judges that each exported record is stored once, is counted as dropped, or is lost as the manual allows."""
import collections
import glob
import math
from signal import SIGCONT, SIGKILL, SIGSTOP

from exporters import DELAY, IN_MESSAGE, number_of
from history import Json, breach, events, figures

UNSYNCED = 0.25  # seconds: the manual's tenth, and the collector's wait for a crowded CPU
UNSYNCED_IN_OLDER = 1.15  # 0.3.1 wrote once a second
WAITING = DELAY + 15  # seconds until a healthy site has stored a record on two machines
COUNTED_WITHIN = 2  # seconds
ON_DISK = 'cause="damaged log"', 'cause="crash"'  # losses that only a later process can find


def allowed_losses(name: str) -> list[tuple[float, float, str]]:
    """The periods in which this collector may lose what it is sent, and not count it."""
    periods, frozen = [], math.inf
    for e in (e for e in events["signal"] if name in e["nodes"]):
        if e["number"] in (SIGSTOP, SIGCONT):
            frozen = min(frozen, e["t"]) if e["number"] == SIGSTOP else math.inf
            continue
        back = min(
            (s["t"] for s in events["start"] if s["node"] == name and s["t"] > e["t"]), default=math.inf
        )
        unsynced = UNSYNCED_IN_OLDER if events["upgraded"] and not periods else UNSYNCED
        periods.append((min(frozen, e["t"]) - unsynced * (e["number"] == SIGKILL), back, "in_a_crash"))
        frozen = math.inf
    for e in (e for e in events["wiped"] if name in e["nodes"]):
        well = max((f["began"] for f in events["fault"] if f["began"] < e["t"]), default=0)
        periods.append((well - WAITING, e["t"], "with_a_disk"))
    return periods


def spend(counts: dict[str, float], due: float, *labels: str) -> float:
    """Takes up to `due` from the counts with any of these labels, and returns what is still due."""
    for key in counts:
        if any(label in key for label in labels):
            taken = min(due, counts[key])
            counts[key], due = counts[key] - taken, due - taken
    return due


def judge_counts(
    owed: dict[tuple[str, str, int], list[tuple[bool, float]]], counts: dict[tuple[str, int], Json]
) -> None:
    """Each count stands for one lost record, so none is used twice."""
    addresses = {e["host"]: e["address"] for e in events["exporter"]}
    for (host, name, process), records in owed.items():
        delivered, last = sum(was for was, _ in records), max((t for _, t in records), default=0)
        own = counts.get((name, process), {}).get("counts", {})
        due = spend(own, len(records), f'"{addresses[host]}"', 'exporter=""')
        on_disk = min(due, delivered)
        due -= on_disk
        for (node, later), e in counts.items():
            if node == name and later != process and e["began"] > last:
                on_disk = spend(e["counts"], on_disk, *ON_DISK)
                break  # the first that lived until it was asked
        figures["export_drops_due_to_be_counted"] += len(records)
        if due + on_disk:
            breach(
                "X1 an exported record is kept or counted",
                last,
                f"{name} did not count {due + on_disk:.0f} of {len(records)} from {host}; "
                f"{delivered} were sent to it",
            )


def judge_exports() -> None:
    stored = collections.Counter(
        number_of(text)
        for path in glob.glob("flows-*.jsonl")
        for text in open(path)
        if '"connection","host":"exporter-' in text
    )
    periods = {name: allowed_losses(name) for e in events["exporter"] for name in e["collectors"]}
    counts = {(e["node"], e["process"]): e for e in events["drops"]}  # the last of each process
    upgraded = max((e["t"] for e in events["upgraded"]), default=0)  # the older release counted no drops
    heard, owed = set(), collections.defaultdict(list)
    firsts = {e["host"]: e["number"] for e in events["first_export"]}
    for e in (e for e in events["export"] if e["first"] >= firsts.get(e["host"], 0)):
        found = [stored.pop((e["host"], e["first"] + i), 0) for i in range(IN_MESSAGE)]
        missing = found.count(0)
        figures.update(exported_records=IN_MESSAGE, exports_stored=IN_MESSAGE - missing)
        if max(found) > 1:
            breach(
                "X2 an exported record is shown once", e["t"], f'{e["host"]}: {e["first"]} on, {found} times'
            )
        fates = set()
        for name, process, withheld in e["copies"]:
            stream = e["host"], name, process
            excuse = next((why for a, b, why in periods[name] if a <= e["t"] <= b), None)
            if not process:
                fates.add("while_down")
            elif withheld:
                fates.add("on_the_way")
                asked = counts.get(stream[1:], {}).get("began", 0)
                if stream in heard and upgraded < e["t"] < asked - COUNTED_WITHIN:
                    owed[stream] += [(False, e["t"])] * IN_MESSAGE
            else:
                heard.add(stream)
                fates.add(excuse or "otherwise")
                owed[stream] += [(True, e["t"])] * (0 if excuse else missing)
        figures[f"exports_lost_{min(fates)}"] += missing
    judge_counts(owed, counts)
    for record in stored:
        breach("X2 an exported record is shown once", 0, f"{record} was never sent")

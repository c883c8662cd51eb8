"""Judges the map's gains and rates, and the blast radii that rest on them."""
import collections
import functools
import json
import math
from collections.abc import Iterable

import numpy as np

import truth
from history import Json, breach, events, figures
from joining import NEW_CALL
from truth import RENAMED, Calls, Pair, is_steady, pair_of

END_ERRS = 1 / 40  # each end of a gain's interval, however often it is read
FALSE_ALARMS = 0.01  # the share of runs in which sound intervals may fail, for each end
RATE_ERROR, RATE_LAG, BEAT = 0.1, 120, 15  # docs/questions.md; the last two are seconds
RANGE_SECONDS, RANGE_ERRS = 180, 1 / 1000  # docs/questions.md
SHARE_ERROR = 0.15  # docs/questions.md
RATE, RADIUS = "M6 a rate is right or unknown", "M7 a blast radius is right"


def chance_of_as_many(misses: int, n: int) -> float:
    return sum(math.comb(n, k) * END_ERRS**k * (1 - END_ERRS) ** (n - k) for k in range(misses, n + 1))


def judge_gains(mesh: Json) -> None:
    """A pair's end has missed if it did so in any version."""
    ends, misses = collections.defaultdict(set), collections.defaultdict(dict)
    for digest, t in {r["digest"]: r["t"] for r in reversed(events["read"])}.items():
        found = json.load(open(f"maps/{digest}.json"))
        for e in found.get("edges", []) + found.get("gain_bounds", []):
            for end, sign in ("gain_low", 1), ("gain_high", -1):
                if end in e and e["from"] not in NEW_CALL and is_steady(pair := pair_of(e["from"], e["to"])):
                    ends[end].add(pair)
                    if sign * (e[end] - (gain := truth.gain(mesh, *pair))) > 1e-6:
                        misses[end][pair] = t, f"{pair}: {end} is {e[end]:.3f}, and the gain {gain}"
    for end, pairs in ends.items():
        figures.update(ends_of_gains=len(pairs), ends_that_missed=len(misses[end]))
        for t, text in misses[end].values():
            print(text)
            if chance_of_as_many(len(misses[end]), len(pairs)) < FALSE_ALARMS:
                breach("G1 a gain's interval holds it", t, f"{text}; {len(misses[end])} of {len(pairs)} miss")


def was_renamed(names: Iterable[str], t: float) -> bool:
    """Whether a rate of this time may be from the while in which one of the names was nobody's."""
    faults = (f for f in events["fault"] if "renamed" in f["name"])
    return bool(RENAMED & {*names}) and any(f["began"] < t < f["t"] + RATE_LAG for f in faults)


def judge_rates(mesh: Json, calls: Calls) -> None:
    """A range holds the mean of three minutes or since the last change, and a guess is within a tenth.

    Neither says how old its records are, so it passes if it fits any time in the last two minutes.
    """
    times = {pair: rows["start"][rows["sent"] > 0] / 1e6 for pair, rows in calls.items()}
    for service in {callee for _, callee in calls}:
        times["anyone", service] = np.sort(np.concatenate([times[p] for p in calls if p[1] == service]))
    seconds = np.arange(mesh["epoch"], events["last"][0]["t"])
    ends = np.arange(1, len(seconds))
    starts = np.maximum(0, ends - np.arange(BEAT, RANGE_SECONDS + 1, BEAT)[:, None])

    @functools.cache
    def means(pair: Pair) -> np.ndarray:
        """For each number of beats, and each second at which they may end."""
        total = np.searchsorted(times.get(pair, ()), seconds)
        return (total[ends] - total[starts]) / (ends - starts)

    misses = []
    for e in events["rates"]:
        now = int(e["t"] - mesh["epoch"])
        for said in e["rates"]:
            pair = pair_of(*said["pair"])
            if pair[1] in NEW_CALL or pair[1].startswith("on-exporter-"):  # those are in no log
                continue
            true = means(pair)[:, max(0, now - RATE_LAG):now]
            is_vacant = list(pair) != said["pair"] or was_renamed(pair, e["t"])  # a name that is nobody's
            least, most = 0 if is_vacant else true[0].min(), true[0].max()
            figures.update(rate_ranges=1, map_rates=said["guess"] > 0)
            if said.get("low", 0) > true.max() or least and said.get("high", math.inf) < true.min():
                misses.append((e["t"], f"{said} misses {true.min():.2f} to {true.max():.2f}"))
            if said["guess"] and not least * (1 - RATE_ERROR) <= said["guess"] <= most * (1 + RATE_ERROR):
                breach(RATE, e["t"], f"{said} has no guess near {least:.2f} to {most:.2f}")
    figures["ranges_that_missed"] = len(misses)
    for t, text in misses:
        if len(misses) > RANGE_ERRS * figures["rate_ranges"]:
            breach(RATE, t, text)
        else:
            print(text)


def judge_row(mesh: Json, t: float, row: Json, failed: str) -> None:
    pair = pair_of(row["service"], failed)
    waits, reaches = (truth.share(mesh, *pair, waiting) for waiting in (True, False))
    sure = row["basis"] != "possible"
    figures["radius_rows"] += 1
    if not (waits if sure else reaches):
        return breach(RADIUS, t, f'{pair} is called {row["basis"]}')
    if waits and row["no_delay_passed"]:
        breach(RADIUS, t, f"{pair} waits, but no delay is said to pass")
    # An estimate divides two rates at each step.
    spread = ((1 + RATE_ERROR) / (1 - RATE_ERROR)) ** (len(row["path"]) - 1 + row["path_has_gaps"])
    estimated = waits if sure else reaches
    lowest_ceiling = 0 if was_renamed(row["path"], t) else estimated / spread
    for what, said, least, most in (
        ("share", row.get("share"), waits * (1 - SHARE_ERROR), waits * (1 + SHARE_ERROR)),
        ("estimated share", row.get("estimated_share"), estimated / spread, estimated * spread),
        ("lowest share", row.get("share_range", {}).get("low"), 0, reaches * spread),
        ("highest share", row.get("share_range", {}).get("high"), lowest_ceiling, 1),
    ):
        if said is not None:
            figures["radius_shares"] += 1
            if not least <= said <= most:
                breach(RADIUS, t, f"{pair}: the {what} is {said:.2f}, not {least:.2f} to {most:.2f}")


def judge_radii(mesh: Json) -> None:
    renamings = [(f["began"], f["t"] + RATE_LAG) for f in events["fault"] if "renamed" in f["name"]]
    for e in events["radius"]:
        for row in e["affected"]:
            judge_row(mesh, e["t"], row, e["name"])
        if e["t"] < mesh["epoch"] + RATE_LAG or any(a < e["t"] < b for a, b in renamings):
            continue
        named = {row["service"] for row in e["affected"]} | {*e["suspects"]}
        if lacking := [s for s in mesh["services"].keys() - named if truth.share(mesh, s, e["name"], False)]:
            breach(RADIUS, e["t"], f'that of {e["name"]} lacks {sorted(lacking)}')


def judge_amounts(mesh: Json, calls: Calls) -> None:
    judge_gains(mesh)
    judge_rates(mesh, calls)
    judge_radii(mesh)

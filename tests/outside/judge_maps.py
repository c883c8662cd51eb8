"""Judges the versions of the map, their evidence and their claims."""
import collections
import itertools
import json
import math
import re
from bisect import bisect_left
from statistics import NormalDist

import numpy as np

from history import CLAIMS, Json, breach, events, figures
from joining import NEWCOMERS
from judge_upgrade import is_older
from truth import pair_of

HELD_REPLIES = "answers that are due don't leave while a reply is held"
NEW_FIELDS = {"calls_range", "lead", "grounds", "why_no_gain", "gain_since"}  # of an edge, since 0.5.0


def standard_errors(sums: Json, margin: float, bet: str) -> float:
    """By how much the effect exceeds `margin` times the exposure. A run is too short for a bet on less."""
    squares = sums["effect_squares"] - 2 * margin * sums["products"] + margin**2 * sums["exposure_squares"]
    return (sums["effect"] - margin * sums["exposure"]) / math.sqrt(squares) if bet == "EXCEEDS" else math.nan


def cells_of(part: Json) -> list[tuple[int, int, int, int]]:
    """The odds, level, coin and number of each kind of trial."""
    return [
        (c >> 8, ((c & 255) >> 1) - 20, c & 1, int(n))
        for c, n in zip(*(part.get("tally", {}).get(f, []) for f in ("cells", "counts")))
    ]


def statistic(part: Json) -> float:
    """The formulas of docs/method.md and proto/evidence.proto."""
    cells = cells_of(part)
    bet, margin = part.get("bet", "RIPPLE"), part.get("margin", 0)
    if bet in ("EXCEEDS", "BELOW"):
        return standard_errors(collections.defaultdict(float, part["effect"]), margin, bet)
    moved = (0.15, 0.4, 0.8, 1), lambda k, p, s, marked: marked * math.log1p(k * math.tanh(s / 2))
    stakes, factor = {
        "RIPPLE": (
            [k for k in (0.25, 0.5, 1, 2) if k >= 2 * margin],
            lambda k, p, s, marked: p and k * s * marked - math.log(1 - p + p * math.exp(k * s)),
        ),
        "MOVED": moved,
        "TOGETHER": moved,
        "SILENT": ((1,), lambda *_: -math.log1p(-margin)),
        "ABSENT": ((0.12, 0.04, 0.012, 0.004, 0.0012), lambda k, p, s, marked: math.log1p(k * (margin - s))),
    }[bet]

    def score(level: int) -> float:
        return level and math.copysign(8 * 2 ** ((abs(level) - 20) / 2), level)

    wealth = [
        sum(n * factor(k, odds / 65536, score(level), marked) for odds, level, marked, n in cells)
        for k in stakes
    ]
    return max(wealth) + math.log(sum(math.exp(w - max(wealth)) for w in wealth) / len(wealth))


def combined(test: Json) -> float:
    """The test's statistic, or NaN if a part misses its own threshold or an input's weights pass 1."""
    inputs = collections.defaultdict(list)
    for p in test["parts"]:
        if p.get("weight"):
            inputs[p.get("input", 0)].append((p["weight"], statistic(p)))
        elif not statistic(p) >= p.get("threshold", 0) - 1e-6:
            return math.nan

    def mean(parts: list[tuple[float, float]]) -> float:
        most, rest = max(0, *(s for _, s in parts)), 1 - sum(w for w, _ in parts)
        return (
            most + math.log(max(rest, 0) * math.exp(-most) + sum(w * math.exp(s - most) for w, s in parts))
            if rest > -1e-9
            else math.nan
        )

    return sum(map(mean, inputs.values())) if inputs else statistic(test["parts"][0])


def marks_agree(part: Json) -> bool:
    """At least three marks are high, and the low ones are at most half of what the shams forecast."""
    cells = cells_of(part)
    high = sum(n for _, level, marked, n in cells if marked and level > 0)
    low = sum(n for _, level, marked, n in cells if marked and level < 0)
    forecast = sum(n * odds / (65536 - odds) for odds, level, marked, n in cells if not marked and level < 0)
    return high >= 3 and low <= forecast / 2


def has_every_step(test: Json, mesh: Json) -> bool:
    """A `depends` names a chain of calls that are waited for, and each step reaches the full threshold."""
    chain = [test["from"], *reversed(test["through"]), test["to"]]
    steps = [pair_of(a, re.sub(r"-\d+$", "-0", b)) for a, b in itertools.pairwise(chain)]
    return (
        all(any(b == callee and wait for callee, _, _, wait in mesh["services"][a][2]) for a, b in steps)
        and len(test["parts"]) >= len(steps)
        and all(statistic(part) >= test["threshold"] - 1e-6 for part in test["parts"][:len(steps)])
    )


def gain_is_borne_out(edge: Json, gain: Json) -> bool:
    """An interval that may be read at any time can't be narrower than a normal one that is read once."""

    def worth(term: Json, side: int) -> float:
        if "effect" not in term:
            return term["factor"]
        sums = collections.defaultdict(float, term["effect"])
        limit = -NormalDist().inv_cdf(term["error"])
        kept, refuted = max(0, sums["effect"] / sums["exposure"]), 0 if side < 0 else 1e6
        for _ in range(50):
            ratio = (kept + refuted) / 2
            is_refuted = -side * standard_errors(sums, ratio, "EXCEEDS") > limit
            kept, refuted = (kept, ratio) if is_refuted else (ratio, refuted)
        return term["factor"] * kept

    lows, highs = gain["low_terms"], gain["high_terms"]
    published = [edge.get(field) for field in ("gain_low", "gain", "gain_high")]
    return (
        published == [gain.get(field) for field in ("low", "estimate", "high")]
        and ("gain_high" in edge) == bool(highs) != bool(edge.get("why_no_gain_high"))
        and all(sum(term["error"] for term in terms) <= 1 / 40 + 1e-9 for terms in (lows, highs))
        and gain["low"] <= min(gain["estimate"], sum(worth(term, -1) for term in lows)) + 1e-6
        and gain.get("high", math.inf) >= max(gain["estimate"], sum(worth(term, 1) for term in highs)) - 1e-6
    )


def truths(mesh: Json) -> dict[str, set[tuple[str, str]]]:
    """The claims that a real cluster may publish. Without a named caller, there is no `calls`."""
    made = [
        (a, re.sub(r"-0$", f"-{k}", b), wait)
        for a, (_, _, calls) in mesh["services"].items()
        for b, _, _, wait in calls
        for k in range(mesh["sinks"])
    ]
    named = [(a, b, wait) for a, b, wait in made if mesh["services"][a][0] not in mesh["unnamed"]]
    calls = {(a, b) for a, b, _ in named}
    waits = {(a, b) for a, b, wait in named if wait}
    depends = {(a, b) for a, b, wait in made if wait}
    while longer := {(a, d) for a, b in depends for c, d in depends if b == c} - depends:
        depends = depends | longer
    drives = {(a, b) for a, b, _ in made}
    return {"calls": calls, "reaches": calls, "waits": waits, "depends": depends, "drives": drives}


def agree(a: object, b: object) -> bool:
    """In all fields, but for those that the older release doesn't print."""
    if isinstance(a, dict) and isinstance(b, dict):
        lone = a.keys() ^ b.keys()
        return lone <= NEW_FIELDS and all(agree(a[field], b[field]) for field in a.keys() - lone)
    if isinstance(a, list) and isinstance(b, list):
        return len(a) == len(b) and all(map(agree, a, b))
    return a == b


def same_claims(first: Json, later: Json) -> bool:
    """Until an upgrade ends, a version may be printed by a program that doesn't know its newer fields."""
    if first["digest"] == later["digest"]:
        return True
    a, b = (json.load(open(f'maps/{r["digest"]}.json')) for r in (first, later))
    mixed = any(first["t"] < e["t"] for e in events["upgraded"])
    return mixed and all(agree(a.get(field, []), b.get(field, [])) for field in CLAIMS)


def judge_maps(mesh: Json) -> None:
    newest = sorted((r for r in events["read"] if r["via"] != "old"), key=lambda r: r["t"])
    ends, highest = [r["t"] for r in newest], [0, *itertools.accumulate((r["version"] for r in newest), max)]
    for r in newest + events["status"]:
        if r["version"] >= (seen := highest[bisect_left(ends, r["began"])]):
            continue
        if any("onfirm" in p for p in r.get("problems", [])):
            figures["older_in_unconfirmed_status"] += 1  # documented
        else:
            breach(
                "B8 C5 versions never go back",
                r["t"],
                f'{r["node"]} gave {r["version"]} by {r.get("via", "status")} after {seen} was read',
            )
    for e in events["lacks"]:
        breach("C12 versions stay", e["t"], f'{e["node"]} lacks version {e["version"]}')
    versions, tests = {}, {}
    for r in events["read"]:
        first = versions.setdefault(r["version"], r)
        if any(first[k] != r[k] for k in ("published", "stamp")) or not same_claims(first, r):
            breach("C12 versions stay", r["t"], f'version {r["version"]} has two contents')
    for e in events["test"]:
        if tests.setdefault(e["test"]["experiment"], e["test"]) != e["test"]:
            breach("B6 E1 E2 E4 evidence", e["t"], f'{e["test"]["experiment"]} has two contents')
    for e in events["no_test"]:
        breach(
            "B6 E1 E2 E4 evidence",
            e["t"],
            f'{e["node"]} served version {e["version"]}, but has no {e["experiment"]}',
        )
    for e in events["verify"]:
        if e["code"]:
            breach("B6 E1 E2 E4 evidence", e["t"], f'verify through {e["node"]}: {e["answer"]}')
    truth = truths(mesh)
    judged, doubted, before, key = set(), set(), {}, lambda e: (e["from"], e["to"], e["kind"])
    for version, r in sorted(versions.items()):
        found = json.load(open(f'maps/{r["digest"]}.json'))
        edges, removed = ({key(e): e for e in found.get(field, [])} for field in ("edges", "removed"))
        edges |= {
            (a, b, "waits"): e | e["waits"] | {"kind": "waits"}
            for (a, b, _), e in edges.items()
            if e.get("waits")
        }
        if gone := [
            k
            for k, e in before.items()
            if k not in edges and not (k in removed and removed[k]["at"] > e["last_confirmed"])
        ]:
            breach(
                "B9 an edge leaves only by a newer test",
                r["t"],
                f"version {version} lacks {len(gone)} edges, such as {gone[0]}",
            )
        for k in before.keys() & edges.keys():
            if edges[k]["last_confirmed"][:19] < before[k]["last_confirmed"][:19]:
                breach("B9 an edge leaves only by a newer test", r["t"], f"{k} went back to an older test")
        before = edges
        doubted |= {k for k, e in edges.items() if e["stale"] and is_older(tests.get(e["experiment"]))}
        for outcome, claim in [("confirmed", e) for e in edges.values()] + [
            ("removed", e) for e in removed.values()
        ]:
            stepwise = outcome == "confirmed" and claim["kind"] == "depends"
            if (identity := (key(claim), claim["experiment"], claim["statistic"])) in judged:
                continue
            judged.add(identity)
            figures["claims"] += 1
            figures[claim["kind"]] += 1
            if outcome == "confirmed" and tuple(
                n.replace("renamed-", "") for n in key(claim)[:2]
            ) not in truth.get(claim["kind"], ()):
                breach(
                    "B7 E5 E6 no false edge",
                    r["t"],
                    f'{key(claim)} {claim["experiment"]} in version {version}',
                )
            figures["removals"] += outcome == "removed"
            test = tests.get(claim["experiment"])
            if claim.get("grounds") in ("unconfirmed", "withdrawn") and key(claim) in doubted:
                if not test or (key(test), test["grounds"]) != (key(claim), claim["grounds"]):
                    breach("B6 E1 E2 E4 evidence", r["t"], f"{key(claim)} left with no record")
                continue
            if outcome == "removed" and not claim["to"].startswith("renamed"):
                breach("E8 no removal within a day", r["t"], f"{key(claim)} was removed")
            sound = (
                test
                and test["outcome"] == outcome
                and key(test) in (key(claim), key(claim)[:2] + ("calls",))
                and math.isclose(combined(test), claim["statistic"], rel_tol=1e-6)
                and claim["statistic"] >= claim["threshold"] >= 11.5
                and all(marks_agree(part) for part in test["parts"] if part["name"] == HELD_REPLIES)
                and (not stepwise or has_every_step(test, mesh))
                and ("gain" not in claim or gain_is_borne_out(claim, test["gain"]))
                and all(
                    e in tests and combined(tests[e]) >= tests[e]["threshold"] - 1e-6
                    for e in test.get("rests_on", [])
                )
            )
            figures["by_held_replies"] += bool(sound) and test["parts"][0]["name"] == HELD_REPLIES
            if not sound:
                breach(
                    "B6 E1 E2 E4 evidence", r["t"], f'{key(claim)} is not borne out by {claim["experiment"]}'
                )
    figures.update(reads=len(newest), versions=len(versions))


def judge_seen_calls(
    mesh: Json, rows: np.ndarray, hosts: dict[int, str], complete: set[tuple[str, int]]
) -> None:
    """The last map lists each call that is a minute old and in a complete span, and names no wrong caller."""
    last, names = events["last"][0], {
        (host, port): name for name, (host, port, _) in mesh["services"].items()
    }
    found = last["map"] or {}
    proved = {(e["from"], e["to"]) for e in found.get("edges", []) if e["kind"] == "calls"}
    seen = {(u.get("host"), u.get("from"), u.get("to")) for u in found.get("unexplained", [])}
    made, due = set(), set()
    spans = np.stack(
        [rows["src"], rows["caller"], rows["dst"], rows["port"], rows["sent"] // 5_000_000], axis=1
    )[rows["ok"] == 1]
    for src, caller, dst, port, span in set(map(tuple, spans.tolist())):
        call = hosts[src], names.get((hosts[src], caller)), names[hosts[dst], port]
        made.add(call)
        if (span + 1) * 5 + 60 < last["t"] and complete & {(hosts[src], span), (hosts[dst], span)}:
            due.add(call)
    figures["seen_calls_due"] = len(due)
    for host, caller, callee in due:
        if (caller, callee) not in proved and not seen & {(host, caller, callee), (host, None, callee)}:
            breach("E11 a recorded call is listed", last["t"], f"{caller} on {host} to {callee}")
    for host, caller, callee in seen:
        if (
            caller
            and callee
            and host not in NEWCOMERS  # whose calls are judged with their joining
            and (host, caller.replace("renamed-", ""), callee.replace("renamed-", "")) not in made
        ):
            breach("E12 a caller is never named wrongly", last["t"], f"{caller} on {host} to {callee}")

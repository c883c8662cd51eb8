"""Compares the maps that a run of yardstick.py saved with who suffered in its freezes.

Run by itself, it asks other programs about the same maps, and prints the funnel again.
"""

import argparse
import json
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Any

from bank.software import Bank
from description import Description, Pair, listed
from estate import Estate
from lab import BIN_DIR
from measures import false_claims, kinds_of
from sandbox import run
from software import Shop

ESTATES: dict[str, type[Estate]] = {"shop": Shop, "bank": Bank}
TOP = 10
KINDS = ["calls", "waits", "reaches", "precedes", "depends"]
BASES = ["measured", "inferred", "possible", "no delay passed", "suspects"]
# The product's obstacles, each with words that the description must then have for the same call.
BORNE_OUT_BY = {
    "parallel-call": ["in parallel"],
    "later-calls": ["more calls after"],
    "long-work": ["works for"],
    "timer": ["works for", "more calls after"],
    "unix-socket": ["over a Unix socket"],
    "own-clients": ["calls itself"],
    "quiet-callee": ["requests a second"],
    "rare": ["requests a second", "% of requests"],
    "consumer": ["is a consumer"],
}
LONG_REST = 0.1  # of the run


def part(pairs: set[Any], whole: set[Any]) -> dict[str, int]:
    return {"count": len(pairs & whole), "of": len(whole)}


class Funnel:
    def __init__(self, folder: Path, programs: Path) -> None:
        self._folder = folder
        self._programs = programs
        self._run = json.loads((folder / "run.json").read_text())
        self._description: Description = ESTATES[self._run["estate"]].description
        self._suffering = {(first, second) for first, second in self._run["suffering"]}

    def report(self) -> dict[str, Any]:
        suffering, described = self._suffering, set(self._description.waiting)
        direct = suffering & self._description.calls
        claims, rows = self._claims(self._folder / "map.json"), self._blast_rows()
        sure = rows["measured"] | rows["inferred"]
        missed = [self._missed(pair, rows) for pair in sorted(suffering - claims["depends"])]
        return {
            **{name: self._run[name] for name in ("estate", "minutes", "load", "stalls", "machine", "users")},
            "true_pairs": {"direct": len(direct), "all": len(suffering)},
            "suffered_but_not_described": listed(suffering - described),
            "described_but_unharmed": listed(described - suffering),
            "proved": {
                "calls": part(claims["calls"], self._description.calls),
                "waits": part(claims["waits"], direct),
                "depends, direct": part(claims["depends"], direct),
                "depends, all": part(claims["depends"], suffering),
                "measured or inferred": part(sure, suffering),
            },
            "rows_that_suffered": {basis: part(suffering, rows[basis]) for basis in [*BASES, *rows]},
            "wrong_rows": listed((sure - suffering) | (rows["no delay passed"] & suffering)),
            "without_a_row": listed(suffering.difference(*rows.values())),
            "critical": self._top_ten(),
            "false": self._ever_false(),
            "depends_by_minute": [len(self._claims(file)["depends"] & suffering) for file in self._maps()],
            "holds": self._holds(),
            "missed": missed,
            "states_of_missed": {
                verdict: {"count": sum(pair["judged"] == verdict for pair in missed), "of": len(missed)}
                for verdict in ("true obstacle", "gaining evidence", "not borne out")
            },
        }

    def _ask(self, *question: str) -> Any:
        saved = f"--map={self._folder}/map.json"
        return json.loads(run(self._programs / "ripplemap", *question, saved, "--format=json"))

    def _maps(self) -> list[Path]:
        return [self._folder / "maps" / f"{minute}.json" for minute in range(1, self._run["minutes"] + 1)]

    @staticmethod
    def _claims(saved_map: Path) -> dict[str, set[Pair]]:
        claims = defaultdict(set)
        for edge in json.loads(saved_map.read_text())["edges"]:
            for kind in kinds_of(edge):
                claims[kind].add((edge["from"], edge["to"]))
        return claims

    def _ever_false(self) -> dict[str, list[str]]:
        """A claim is false if the description denies it. A freeze can bear out only a `depends`."""
        false: dict[str, set[Pair]] = {kind: set() for kind in KINDS}
        for file in [*self._maps(), self._folder / "map.json"]:
            edges = json.loads(file.read_text())["edges"]
            for first, kind, second in false_claims(self._programs / "ripplemesh", self._description, edges):
                false[kind].add((first, second))
        false["depends"] -= self._suffering
        return {kind: listed(pairs) for kind, pairs in false.items()}

    def _blast_rows(self) -> dict[str, set[Pair]]:
        rows = defaultdict(set)
        for service in self._description.services:
            answer = self._ask("blast-radius", service)
            for row in answer["affected"]:
                rows["no delay passed" if row["no_delay_passed"] else row["basis"]].add(
                    (row["service"], service)
                )
            rows["suspects"] |= {(suspect, service) for suspect in answer["suspects"]}
        return rows

    def _top_ten(self) -> dict[str, Any]:
        """A service is among the freeze's ten if fewer than ten others made more services suffer."""
        hit = Counter(frozen for _, frozen in self._suffering)
        worst = {name for name in hit if sum(count > hit[name] for count in hit.values()) < TOP}
        rows = self._ask("critical", "services", f"--limit={TOP}")["services"]
        return {
            **part(worst, {row["name"] for row in rows}),
            "ranked": {row["name"]: row["hit_count"] for row in rows},
            "frozen": {name: hit[name] for name in sorted(worst, key=lambda name: (-hit[name], name))},
        }

    def _holds(self) -> dict[str, Any]:
        totals: dict[str, int] = defaultdict(int)
        for metrics in self._run["agents"].values():
            for name, value in metrics.items():
                totals[name] += round(value)
        at_rest = self._run["at_rest"]
        return {
            **{name: totals[f"{name}_total"] for name in ("requests", "holds", "overruns")},
            "decisions": {
                name.split('"')[1]: totals[name] for name in totals if name.startswith("decisions_total{")
            },
            "at_rest": round(sum(at_rest.values()) / len(at_rest), 3),
            "at_rest_by_host": {host: round(share, 3) for host, share in at_rest.items()},
        }

    def _judge(self, state: dict[str, Any]) -> str:
        """Of a pair that suffers. An obstacle is true if the description has it at the named call."""
        named = [(state["caller"], state["callee"])]
        steps = list(pairwise(state["path"])) if state["obstacle"] == "rare" else named
        if state["state"] not in ("testing", "blocked"):
            is_true = False
        elif state["obstacle"] in ("no-holds", "few-holds"):
            hosts = self._description.services[state["callee"]]["hosts"]
            is_true = any(self._run["at_rest"].get(host, 0) >= LONG_REST for host in hosts)
        else:
            known = [one for step in steps for one in self._description.obstacles_of(*step)]
            is_true = any(words in one for words in BORNE_OUT_BY.get(state["obstacle"], []) for one in known)
        if is_true:
            return "true obstacle"
        is_gaining = state["state"] == "testing" and state["statistic"] > 0
        return "gaining evidence" if is_gaining else "not borne out"

    def _missed(self, pair: Pair, rows: dict[str, set[Pair]]) -> dict[str, Any]:
        state = self._ask("why", *pair)["state"]
        return {
            "from": pair[0],
            "to": pair[1],
            "direct": pair in self._description.calls,
            "row": next((basis for basis in rows if pair in rows[basis]), "no row"),
            "stated": [state["summary"], state["remedy"]],
            "judged": self._judge(state),
            "known": list(
                dict.fromkeys(self._description.waiting.get(pair, ["the description has no such wait"]))
            ),
        }


def print_funnel(report: dict[str, Any]) -> None:
    def line(title: str, text: object) -> None:
        print(f"  {title:24}{text}")

    def in_words(counts: dict[str, Any]) -> str:
        return ", ".join(f"{name} {count}" for name, count in counts.items())

    def share(amount: dict[str, int]) -> str:
        percent = f"  {amount['count'] / amount['of']:.0%}" if amount["of"] else ""
        return f"{amount['count']:3} of {amount['of']:3}{percent}"

    print("Pairs that suffered and have no `depends` edge")
    for pair in report["missed"]:
        print(
            f"  {pair['from']} -> {pair['to']} ({'direct' if pair['direct'] else 'indirect'}, {pair['row']})"
        )
        print(f"    stated: {' '.join(pair['stated'])} [{pair['judged']}]")
        print(f"    known:  {'; '.join(pair['known']) or 'no obstacle'}")
    print(f"\nThe {report['estate']} after {report['minutes']} minutes")
    line("stalls", in_words(report["stalls"]) if report["stalls"] else "none added")
    for name in ("machine", "users", "true_pairs"):
        line(name.replace("_", " "), in_words(report[name]))
    print("Proved, of what is true")
    for name, amount in report["proved"].items():
        line(name, share(amount))
    line("depends, by minute", " ".join(map(str, report["depends_by_minute"])))
    print("What `why` says, of the pairs that were missed")
    for name, amount in report["states_of_missed"].items():
        line(name, share(amount))
    print("Suffered, of the blast radii's rows")
    for name, amount in report["rows_that_suffered"].items():
        line(name, share(amount))
    print("The ten whose loss hits the most services")
    line("in both", share(report["critical"]))
    line("by `critical`", in_words(report["critical"]["ranked"]))
    line("by freezing, with ties", in_words(report["critical"]["frozen"]))
    print("False claims, in any minute")
    for kind, pairs in report["false"].items():
        line(kind, ", ".join([str(len(pairs)), *pairs]))
    holds = report["holds"]
    print("Agents")
    line("counted", in_words({name: holds[name] for name in ("requests", "holds", "overruns")}))
    line("decided", in_words(holds["decisions"]))
    by_host = in_words({host: f"{rest:.0%}" for host, rest in holds["at_rest_by_host"].items()})
    line("time at rest", f"{holds['at_rest']:.0%} ({by_host})")
    for name in ("wrong_rows", "without_a_row", "suffered_but_not_described", "described_but_unharmed"):
        if report[name]:
            print(f"{name.replace('_', ' ').capitalize()}: {', '.join(report[name])}")


def report_on(folder: Path, programs: Path) -> dict[str, Any]:
    report = Funnel(folder, programs).report()
    print_funnel(report)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="the run's --out")
    parser.add_argument(
        "--programs", type=Path, default=BIN_DIR, help="the folder of ripplemap and ripplemesh"
    )
    parser.add_argument("--json", action="store_true", help="print what report.json has")
    options = parser.parse_args()
    if options.json:
        print(json.dumps(Funnel(options.folder, options.programs).report(), indent=2))
    else:
        report_on(options.folder, options.programs)


if __name__ == "__main__":
    main()

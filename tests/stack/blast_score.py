"""Compares the blast radii of a saved map with who suffered in a run of dependencies.py."""

import argparse
import json
import subprocess
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from lab import BIN_DIR
from measures import listed
from stack import SERVICES, Pair


def score_blast_radii(
    ripplemap: Path, saved_map: Path, frozen: Iterable[str], suffering: set[Pair]
) -> dict[str, Any]:
    rows: dict[str, set[Pair]] = defaultdict(set)
    for service in frozen:
        command = [str(ripplemap), "blast-radius", service, f"--map={saved_map}", "--format=json"]
        for row in json.loads(subprocess.check_output(command))["affected"]:
            rows["no delay passed" if row["no_delay_passed"] else row["basis"]].add((row["service"], service))
    sure = rows["measured"] | rows["inferred"]
    return {
        **{basis: {"suffered": len(pairs & suffering), "of": len(pairs)} for basis, pairs in rows.items()},
        "cover": {"named": len(sure & suffering), "of": len(suffering)},
        "unharmed": listed(sure - suffering),
        "suffered_with_no_delay_passed": listed(rows["no delay passed"] & suffering),
        "without_a_row": listed(suffering.difference(*rows.values())),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the run's report.json; it must have frozen every service")
    parser.add_argument("map", type=Path)
    options = parser.parse_args()
    report = json.loads(options.report.read_text())
    texts = {*report["missed"], *report["claims"]} - set(report["proved_but_unharmed"])
    suffering = {(a, b) for a, b in (text.split(" -> ") for text in texts)}
    print(json.dumps(score_blast_radii(BIN_DIR / "ripplemap", options.map, SERVICES, suffering)))


if __name__ == "__main__":
    main()

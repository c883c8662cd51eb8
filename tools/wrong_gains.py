#!/usr/bin/env python3
"""Lists a map's gain intervals and upper bounds that miss the mesh's truth, where that is at least 0.1."""

import argparse
import json
import re
import subprocess

from simulation import BUILT_PROGRAM, existing_file

# The true gains are sampled.
SLACK = 1.05
GAIN_LINE = re.compile(r"^gain (\S+) -> (\S+) \w+ (\S+)", re.MULTILINE)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mesh", type=existing_file)
    parser.add_argument("map", type=existing_file)
    parser.add_argument("--program", type=existing_file, default=str(BUILT_PROGRAM), help="ripplemesh")
    args = parser.parse_args()
    details = subprocess.check_output([args.program, "score", args.mesh, args.map, "--details"], text=True)
    truths = {(caller, callee): float(gain) for caller, callee, gain in GAIN_LINE.findall(details)}
    saved = json.loads(args.map.read_text())
    intervals = [edge for edge in saved["edges"] if edge["kind"] == "depends"]
    for name, claims in (("interval", intervals), ("bound", saved["gain_bounds"])):
        for claim in claims:
            truth = truths.get((claim["from"], claim["to"]))
            low, high = claim.get("gain_low", 0), claim.get("gain_high", float("inf"))
            if truth is not None and not low / SLACK <= truth <= high * SLACK:
                print(f"{name} {claim['from']} -> {claim['to']}: {low:.2f} to {high:.2f}, truly {truth}")
    print(f"of {len(intervals)} intervals and {len(saved['gain_bounds'])} bounds")


if __name__ == "__main__":
    main()

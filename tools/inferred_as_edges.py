#!/usr/bin/env python3
"""Prints a map whose `depends` edges are the inferred rows of another map's blast radii, so that
`ripplemesh score` can count the false ones."""

import argparse
import json
import subprocess

from simulation import BUILT_PROGRAM, existing_file


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("map", type=existing_file)
    file = parser.parse_args().map
    saved = json.loads(file.read_text())
    command = [str(BUILT_PROGRAM.with_name("ripplemap")), "blast-radius", f"--map={file}", "--format=json"]
    edges = [
        {"from": row["service"], "to": callee, "kind": "depends"}
        for callee in sorted({edge["to"] for edge in saved["edges"]})
        for row in json.loads(subprocess.check_output([*command, callee]))["affected"]
        if row["basis"] == "inferred"
    ]
    print(json.dumps({"version": saved["version"], "edges": edges}))


if __name__ == "__main__":
    main()

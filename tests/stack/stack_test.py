"""A short run of the lab. Needs root."""

import json
import math
import os
import re
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from description import SOURCE
from lab import BIN_DIR
from progress import blame_stalls_or_fail
from stack import CALLS, SERVICES

# It stops as soon as it has these. The rest take some minutes more.
CALLS_WANTED = math.ceil(0.75 * len(CALLS))
LONGEST_RUN_S = 480
# A database at the end of long chains, and two callees that are not waited for.
KILLED = ["products-db", "mailer", "queue"]


def complaints(logs: Path) -> str:
    """The last errors of the shop's servers."""
    files = [file for name in SERVICES for file in logs.glob(f"{name}@*.log")]
    lines = [f"{file.stem}: {line}" for file in files for line in file.read_text().splitlines()]
    return "\n".join([line for line in lines if re.search("error|alert|down", line, re.IGNORECASE)][-40:])


class StackTest(unittest.TestCase):
    def test_maps_real_servers_without_harming_them(self) -> None:
        programs = Path(os.environ.get("BIN_DIR", BIN_DIR))
        failed_runs = programs.parent / "failed-runs"
        failed_runs.mkdir(exist_ok=True)
        out = Path(tempfile.mkdtemp(prefix="stack-", dir=failed_runs))
        options = [f"--{name}={programs / name}" for name in ("ripplemap", "ripplemesh")]
        options += [f"--seconds={LONGEST_RUN_S}", "--period=5", f"--enough={CALLS_WANTED}"]
        options += ["--kill", *KILLED]
        subprocess.run([sys.executable, "-B", SOURCE / "lab.py", f"--out={out}", *options], check=True)

        report = json.loads((out / "report.json").read_text())
        self.assertEqual(report["ever_false"], [])
        self.assertEqual(report["map"]["unseen"], [])
        self.assertEqual(report["map"]["wrongly_seen"], [])
        self.assertEqual(report["false_alarms"], [])
        self.assertEqual(report["perimeter"], {"cut": [], "blocks_a_new_call": True})
        self.assertIn("gateway", report["kills"]["products-db"]["failed"])
        for killed, outcome in report["kills"].items():
            self.assertEqual(outcome["failed_but_not_named"], [], (killed, outcome))
            self.assertEqual(outcome["wrongly_named_as_waiting"], [], (killed, outcome))
        self.assertGreater(report["requests"], 0)
        self.assertEqual(report["failures"], [], complaints(out / "logs"))
        if (found := report["map"]["found"]) < CALLS_WANTED:
            end = report["periods"]["resume"][-1][1]
            missing = f"{CALLS_WANTED - found} of {CALLS_WANTED} calls"
            blame_stalls_or_fail(missing, out / "logs", LONGEST_RUN_S, end)
        shutil.rmtree(out)


if __name__ == "__main__":
    unittest.main()

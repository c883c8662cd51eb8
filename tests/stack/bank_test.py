"""Checks the truth by which the yardstick judges. Needs root."""

import json
import subprocess
import sys
import tempfile
import unittest

from bank import BANK
from description import SOURCE, listed

# One of each kind: a callee of background calls, one that nobody waits for, a queue, the ends of the longest
# chains, a cache, a server behind a Unix socket, and a consumer. A run of the yardstick freezes all.
FROZEN = ["core-db", "warehouse", "analytics", "broker", "ledger-db", "directory", "crm-db", "rates", "cache"]
FROZEN += ["cms", "portal-app", "notifier"]


class BankTest(unittest.TestCase):
    def test_serves_its_users_and_suffers_as_described(self) -> None:
        with tempfile.TemporaryDirectory() as logs:
            scene = [sys.executable, "-B", str(SOURCE / "bank_scene.py"), logs, *FROZEN]
            report = json.loads(subprocess.check_output(scene))
        self.assertEqual(report["pages"], sorted(BANK.services[BANK.entry]["endpoints"]))
        self.assertEqual(report["failed_pages"], [])
        self.assertEqual(report["suffering"], listed({pair for pair in BANK.waiting if pair[1] in FROZEN}))


if __name__ == "__main__":
    unittest.main()

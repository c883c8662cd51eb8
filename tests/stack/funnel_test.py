"""Scores a made-up run of the bank, whose map has true and false claims of each kind."""

import json
import os
import tempfile
import unittest
from pathlib import Path
from typing import Any

from bank import BANK
from funnel import Funnel
from lab import BIN_DIR

WAITS = {"waits": {"experiment": "waits"}}
TRUE_EDGES = [
    {"from": "login", "to": "directory", "kind": "calls", **WAITS},
    {"from": "notifier", "to": "broker", "kind": "calls"},
    {"from": "ledger", "to": "broker", "kind": "calls"},
    {"from": "payments", "to": "notifier", "kind": "reaches"},
    {"from": "login", "to": "directory", "kind": "depends"},
    {"from": "edge", "to": "directory", "kind": "depends"},
    {"from": "notifier", "to": "broker", "kind": "depends"},
]
FALSE_EDGES = [
    {"from": "broker", "to": "auditor", "kind": "calls"},
    {"from": "risk", "to": "analytics", "kind": "calls", **WAITS},
    {"from": "login", "to": "cache", "kind": "reaches"},
    {"from": "rates", "to": "core-db", "kind": "depends"},
]


def report_of(first_edges: list[Any], last_edges: list[Any]) -> dict[str, Any]:
    addresses = {host["name"]: f"10.0.0.{number}" for number, host in enumerate(BANK.mesh["hosts"], start=1)}
    catalog = BANK.catalog(addresses)
    for service in catalog["services"]:
        service.pop("unit", None)
        service["port"] = BANK.services[service["name"]]["port"]
    run = {
        "estate": "bank",
        "minutes": 2,
        "suffering": list(BANK.waiting),
        "agents": {},
        "at_rest": {"web": 0},
    }
    files = {"run.json": run | dict.fromkeys(["load", "stalls", "machine", "users"])}
    for name, edges in (("maps/1.json", first_edges), ("maps/2.json", last_edges), ("map.json", last_edges)):
        files[name] = {"version": 1, "edges": edges, "catalog": catalog}
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "maps").mkdir()
        for name, content in files.items():
            Path(folder, name).write_text(json.dumps(content))
        return Funnel(Path(folder), Path(os.environ.get("BIN_DIR", BIN_DIR))).report()


class FunnelTest(unittest.TestCase):
    def test_counts_true_claims_and_remembers_false_ones(self) -> None:
        report = report_of(FALSE_EDGES, TRUE_EDGES)
        self.assertEqual(report["true_pairs"], {"direct": 34, "all": 89})
        proved = {name: amount["count"] for name, amount in report["proved"].items()}
        self.assertLessEqual(
            {"calls": 3, "waits": 1, "depends, direct": 2, "depends, all": 3}.items(), proved.items()
        )
        self.assertEqual(report["depends_by_minute"], [0, 3])
        false = {
            "calls": ["broker -> auditor"],
            "waits": ["risk -> analytics"],
            "reaches": ["login -> cache"],
            "precedes": [],
            "depends": ["rates -> core-db"],
        }
        self.assertEqual(report["false"], false)
        known = {(pair["from"], pair["to"]): pair["known"] for pair in report["missed"]}
        self.assertEqual(len(known), 86)
        self.assertIn("cms works for 10 ms after rates's reply", known["site", "rates"])


if __name__ == "__main__":
    unittest.main()

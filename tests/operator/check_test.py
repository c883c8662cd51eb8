"""Checks rules of what should never happen against saved maps, as a CI job would."""

import json
import unittest
from typing import Any

from command_case import SHOP, SHOP_FILE, CommandCase


class CheckTest(CommandCase):
    def rules(self, rule: dict[str, Any]) -> str:
        return self.save("rules.json", {"never": [{"name": "rule", **rule}]})

    def pairs(self, rule: dict[str, Any], *options: str, exit_code: int) -> set[str]:
        (result,) = self.ask("check", self.rules(rule), SHOP, *options, exit_code=exit_code)["rules"]
        found = result.get("breaches", []) + result.get("doubts", [])
        return {f"{pair['from']} > {pair['to']}: {pair['basis']}" for pair in found}

    def test_proved_and_seen_calls_break_a_rule(self) -> None:
        self.assertEqual(self.pairs({"from": "team=front", "calls": "ledger"}, exit_code=0), set())
        found = self.pairs({"from": {"team": "front"}, "calls": "team = p*", "except": "admin"}, exit_code=2)
        self.assertEqual(found, {"web > orders: proved"})
        self.assertEqual(self.pairs({"from": "rep*", "calls": "auth"}, exit_code=2), {"reports > auth: seen"})

    def test_without_from_everything_beyond_the_set_is_a_caller(self) -> None:
        found = self.pairs({"calls": "team=pay", "except": ["team=front", "host cron*"]}, exit_code=2)
        self.assertEqual(found, {"address 192.0.2.9 > ledger: seen"})

    def test_a_caller_that_is_unknown_is_a_doubt_which_fails_only_a_strict_check(self) -> None:
        rule = {"from": "ledger", "calls": "(outside)"}
        self.assertEqual(self.pairs(rule, exit_code=0), {"host db1 > 192.0.2.80 port 443: in doubt"})
        self.pairs(rule, "--strict", exit_code=2)

    def test_a_dependency_counts_through_a_chain(self) -> None:
        measured = json.loads(SHOP_FILE.read_text()) | {"version": 8}
        measured["edges"].append({"from": "orders", "to": "auth", "kind": "depends", "gain": 2})
        measured["edges"][2]["waits"]["share"] = 1
        newer = f"--map={self.save('measured.json', measured)}"
        found = self.pairs({"from": "team=front", "depends_on": "auth"}, newer, exit_code=2)
        self.assertEqual(found, {"web > auth: inferred", "admin > auth: possible"})

    def test_only_callers_that_are_new_since_a_time_count(self) -> None:
        later = json.loads(SHOP_FILE.read_text()) | {"version": 8, "published": "2027-01-03T00:00:00Z"}
        later["edges"] += [{"from": name, "to": "auth", "kind": "calls"} for name in ("reports", "web")]
        newer = f"--map={self.save('later.json', later)}"
        found = self.pairs({"calls": "auth", "new_since": "2027-01-02"}, newer, exit_code=2)
        self.assertEqual(found, {"web > auth: proved"})
        self.pairs({"calls": "auth", "new_since": "2026-12-31"}, newer, exit_code=1)
        self.pairs({"calls": "auth", "new_since": "2207-01-02"}, newer, exit_code=1)
        self.assertEqual(self.ask("diff", "2027-01-02", SHOP, newer), self.ask("diff", "7", SHOP, newer))

    def test_a_slip_never_passes_for_a_rule_that_is_kept(self) -> None:
        for rule, complaint in (
            ({"calls": "team=pya"}, 'no service fits "team=pya"'),
            ({"calls": "auth", "form": "web"}, 'unknown field "form"'),
            ({"calls": "auth", "from": []}, "from: is empty"),
            ({"from": "web"}, "either calls or depends_on"),
            ({"calls": "auth", "depends_on": "auth"}, "make two"),
            ({"calls": "auth", "new_since": "soon"}, "new_since:"),
        ):
            result = self.run_command("check", self.rules(rule), SHOP, exit_code=1)
            self.assertIn(complaint, result.stdout + result.stderr)
        self.assertIn("no rules", self.run_command("check", SHOP, exit_code=1).stderr)

    def test_the_catalog_shows_its_rules_as_it_reads_them(self) -> None:
        rule = {"from": ["*"], "calls": ["a=b", "(outside)"], "except": ["c"], "new_since": "7d"}
        (self.folder / "shown.yaml").write_text(self.run_command("catalog", "show", self.rules(rule)).stdout)
        shown = self.ask("catalog", "show", str(self.folder / "shown.yaml"))
        self.assertEqual(shown["never"], [{"name": "rule", **rule}])


if __name__ == "__main__":
    unittest.main()

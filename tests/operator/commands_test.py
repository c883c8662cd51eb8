"""Runs the operators' commands on saved maps, as a script would."""

import csv
import subprocess
import unittest
from typing import Any

from command_case import SHOP, CommandCase
from large_map import make_versions
from programs import RIPPLEMAP
from resolver import FAILURE, serve_names

EDGE: dict[str, Any] = {"from": "orders", "to": "auth", "kind": "calls", "statistic": 23.4}


class CommandsTest(CommandCase):
    def test_a_map_of_edges_alone_is_enough(self) -> None:
        old = self.save("old.json", {"version": 11, "edges": []})
        new = self.save("new.json", {"version": 12, "edges": [EDGE]})
        self.assertEqual(self.ask("blast-radius", "auth", "--map", new)["affected"][0]["service"], "orders")
        self.assertEqual(self.ask("why", "--map", new, "orders", "auth")["edges"][0]["statistic"], 23.4)
        self.assertEqual(self.ask("perimeter", "auth", "--map", new)["edges_in"], 1)
        self.assertEqual(self.ask("coverage", "--map", new)["calls"], 1)
        self.assertEqual(self.ask("diff", old, new)["changes"][0]["change"], "added")
        self.assertEqual(self.ask("diff", old, new), self.ask("diff", "11", "12", "--map", old, "--map", new))

    def test_a_perimeter_takes_a_name_with_a_comma_or_a_list(self) -> None:
        found = self.save("map.json", {"edges": [EDGE, {**EDGE, "to": "eu,west"}]})
        for argument, inside in (("eu,west", ["eu,west"]), ("auth,orders", ["auth", "orders"])):
            self.assertCountEqual(self.ask("perimeter", argument, "--map", found)["services"], inside)

    def test_a_named_outside_server_is_one_change_whatever_its_addresses(self) -> None:
        catalog = {"outside": [{"name": "cdn", "addresses": ["192.0.2.0/24"]}]}

        def version(number: int, *hosts: int) -> str:
            calls = [{"from": "orders", "server_address": f"192.0.2.{host}", "port": 443} for host in hosts]
            found = {"version": number, "edges": [EDGE], "unexplained": calls, "catalog": catalog}
            return self.save(f"{number}.json", found)

        first = self.ask("diff", "0", version(1, 1, 2), "--change=seen")
        self.assertEqual([(change["from"], change["to"]) for change in first["changes"]], [("orders", "cdn")])
        self.assertEqual(first["counts"], {"added": 1, "seen": 1})
        self.assertFalse(self.ask("diff", version(1, 1, 2), version(2, 2, 3))["changes"])

    def test_two_maps_cannot_share_a_version(self) -> None:
        maps = [f"--map={self.save(f'{to}.json', {'edges': [{**EDGE, 'to': to}]})}" for to in ("auth", "db")]
        self.assertIn("both version 0", self.run_command("coverage", *maps, exit_code=1).stderr)

    def test_diff_refuses_two_files_of_one_version(self) -> None:
        files = [self.save(to, {"version": 1, "edges": [{**EDGE, "to": to}]}) for to in ("auth", "db")]
        self.assertIn("both version 1", self.run_command("diff", *files, exit_code=1).stderr)

    def test_diff_takes_one_version_with_the_rates_of_two_times(self) -> None:
        edges = [{**EDGE, "calls_per_s": rate, "calls_range": {"low": rate}} for rate in (1, 2)]
        files = [self.save(f"{i}.json", {"version": 1, "edges": [edge]}) for i, edge in enumerate(edges)]
        self.assertEqual(self.ask("diff", *files)["change_count"], 0)

    def test_csv_keeps_suspects_and_warnings_on_stderr(self) -> None:
        blast = self.run_command("blast-radius", "ledger", SHOP, "--format=csv")
        self.assertIn("in doubt: auth", blast.stderr)
        strict = ["perimeter", "ledger", SHOP, "--strict", "--egress", "--format=csv"]
        self.assertIn("NOT GUARDED", self.run_command(*strict).stderr)

    def test_a_full_disk_is_a_failure(self) -> None:
        with open("/dev/full", "w") as full:
            command = [RIPPLEMAP, "perimeter", "ledger", SHOP, "--format=nftables"]
            result = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True, check=False)
        self.assertEqual(result.returncode, 1)
        self.assertIn("output", result.stderr)

    def test_why_reads_tests_from_a_file(self) -> None:
        tests = self.save("tests.jsonl", {**EDGE, "experiment": "e-0", "outcome": "removed"})
        history = self.ask("why", "orders", "auth", SHOP, "--tests", tests)["history"]
        self.assertEqual([event["outcome"] for event in history], ["removed", "confirmed", "confirmed"])

    def test_csv_keeps_the_unknowns_on_stderr(self) -> None:
        result = self.run_command("blast-radius", "ledger", SHOP, "--format=csv")
        services = [row["service"] for row in csv.DictReader(result.stdout.splitlines())]
        self.assertEqual(services, ["orders", "web", "admin"])
        self.assertIn("1 untested service", result.stderr)

    def test_the_default_answer_fits_a_screen_however_many_are_hit(self) -> None:
        large = "--map=" + self.save("large.json", make_versions(1, 400, 4000)[1])
        for question in ("blast-radius service-0", "blast-radius east --by team", "dependencies service-99"):
            self.assertLessEqual(len(self.run_command(*question.split(), large).stdout.splitlines()), 30)
        self.assertGreater(len(self.ask("blast-radius", "service-0", large)["affected"]), 300)
        everything = self.run_command("blast-radius", "service-0", "--all", "--slow=50ms", large).stdout
        self.assertGreater(len(everything.splitlines()), 300)
        self.assertIn("extrapolation", everything)

    def test_an_answer_has_one_line_of_what_is_unknown_and_keeps_the_rest_for_all(self) -> None:
        same = self.run_command("diff", "7", "7", SHOP).stdout.splitlines()
        self.assertRegex(same[0], "^No call changed from version 7")
        self.assertEqual(len(same), 3)
        questions = ("diff 0", "critical", "blast-radius ledger", "dependencies web", "outside", "perimeter")
        for question in questions:
            brief = self.run_command(*question.split(), SHOP).stdout
            self.assertRegex(brief, r"\n\nNot known: .*rare calls.* --all says more.\n$")
            whole = self.run_command(*question.split(), SHOP, "--all").stdout
            for note in self.ask(*question.split(), SHOP)["unknowns"]["notes"]:
                self.assertIn(note, whole)
                self.assertNotIn(note, brief)

    def test_outside_servers_are_looked_up_only_on_request(self) -> None:
        names = {"192.0.2.1": "a.bank.example", "2001:db8::1": "B.Bank.example"}
        calls = [{"from": "orders", "server_address": at, "port": 443} for at in [*names, "192.0.2.3"]]
        saved = "--map=" + self.save("map.json", {"edges": [], "unexplained": calls})
        with serve_names(names) as (resolver, asked):
            self.assertEqual(self.ask("outside", saved)["group_count"], 3)
            groups = self.ask("outside", saved, f"--reverse-dns={resolver}")["groups"]
            self.assertEqual([group["name"] for group in groups], ["*.bank.example", "192.0.2.3"])
            self.assertEqual(len(asked), 3)
            blast = self.ask("blast-radius", "b.bank.example", saved, f"--reverse-dns={resolver}")
            self.assertEqual(blast["affected"][0]["path"], ["orders", "2001:db8::1 port 443"])
            self.assertEqual(blast["unknowns"].get("warnings", []), [])
        with serve_names(names, otherwise=FAILURE) as (resolver, _):
            result = self.run_command("blast-radius", "*.bank.example", saved, f"--reverse-dns={resolver}")
            self.assertIn("1 reverse DNS lookup did not finish", result.stdout)
        self.assertIn("ADDRESS", self.run_command("outside", saved, "--reverse-dns=yes", exit_code=1).stderr)

    def test_a_misspelt_name_fails_with_a_suggestion(self) -> None:
        self.assertIn("did you mean auth?", self.run_command("why", "web", "auht", SHOP, exit_code=1).stderr)

    def test_a_host_that_the_saved_map_never_knew_is_named(self) -> None:
        hosts = [{"name": "db1", "addresses": ["10.0.1.1"]}, {"name": "new1", "addresses": ["10.9.9.9"]}]
        ports = {"web": 80, "admin": 81, "orders": 82, "auth": 83, "ledger": 5432}
        services = [{"name": name, "port": port, "hosts": ["db1"]} for name, port in ports.items()]
        newer = self.save("catalog.json", {"hosts": hosts, "services": services})
        write = ("perimeter", "ledger", SHOP, "--catalog", newer, "--format=nftables")
        self.assertEqual(self.run_command(*write, exit_code=3).stdout, "")
        rules = self.run_command(*write, "--accept=silent").stdout
        self.assertIn("BLOCKED without proof (unheard): new1", rules)
        self.assertNotIn("10.9.9.9", rules)

    def test_a_reviewed_list_makes_strict_rules_whose_new_clients_are_shown(self) -> None:
        def write(name: str, *options: str) -> str:
            (self.folder / name).write_text(self.run_command("perimeter", "ledger", SHOP, *options).stdout)
            return str(self.folder / name)

        in_force = f"--against={write('strict.nft', '--strict', '--format=nftables')}"
        reviewed = ["--strict", f"--allow={write('reviewed.txt', '--format=review')}"]
        ledger = ["perimeter", "ledger", SHOP]
        self.assertEqual(self.ask(*ledger, *reviewed)["blocked_count"], 0)
        self.assertEqual(self.ask(*ledger, "--strict", in_force)["comparison"]["added"], 0)
        changes = self.ask(*ledger, *reviewed, in_force, exit_code=3)["comparison"]["changes"]
        self.assertIn("192.0.2.9", [change["peer"] for change in changes])
        wider = f"--against={write('wider.nft', '--format=nftables')}"
        self.assertEqual(self.ask(*ledger, "--strict", wider, exit_code=3)["comparison"]["added"], 0)

    def test_a_reviewed_list_may_have_a_byte_order_mark(self) -> None:
        ledger = ["perimeter", "ledger", SHOP]
        review = self.run_command(*ledger, "--format=review").stdout
        for encoding in ("utf-8-sig", "utf-16"):
            (self.folder / "list").write_text(review, encoding=encoding, newline="\r\n")
            self.assertEqual(self.ask(*ledger, "--strict", f"--allow={self.folder}/list")["blocked_count"], 0)

    def test_status_counts_seen_and_proved_calls(self) -> None:
        said = self.run_command("status", SHOP).stdout
        self.assertIn("4 proved (3 waited for, 1 stale), and 1 more seen", said)

    def test_a_file_of_flows_serves_a_dry_run_and_a_draft(self) -> None:
        flow = {"src": "10.0.0.1", "dst": "10.0.1.1", "dst_port": 5432, "protocol": 6}
        lines = [flow | {"src_port": port} for port in (40000, 40001)]
        flows = f"--flows={self.save('flows.jsonl', *lines)}"
        blocked = self.ask("perimeter", "ledger", SHOP, "--dry-run", flows, exit_code=3)["dry_run"]["blocked"]
        self.assertEqual([(row["client"], row["service"]) for row in blocked], [("edge1", "ledger")])
        draft = self.save("draft.json", self.ask("catalog", "discover", flows))
        self.assertEqual(self.run_command("catalog", "check", draft).stdout, "1 service on 1 host\n")

    def test_a_command_that_can_match_nothing_is_refused(self) -> None:
        for command, too_long in ("node /srv/mailer.js", True), ("node /srv/maile", False):
            worker = {"name": "mailer", "hosts": ["a"], "command": command}
            hosts = [{"name": "a", "addresses": ["10.0.0.1"]}]
            file = self.save("catalog.json", {"hosts": hosts, "services": [worker]})
            said = self.run_command("catalog", "check", file, exit_code=int(too_long)).stderr
            self.assertEqual("file name alone" in said, too_long)


if __name__ == "__main__":
    unittest.main()

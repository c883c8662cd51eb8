"""Loads rules at boot, beside other perimeters', and over those of an earlier release. Needs root."""

import unittest

from programs import ROOT
from rules_case import BOX, HOSTS, OUTSIDERS, PORTS, SHARED, STRANGERS, UNLISTED, RulesCase
from rules_lab import Call

UNIT = ROOT / "packaging/systemd/ripplemap-perimeters.service"
OLD_RULES = ROOT / "src/questions/perimeter/testdata/shared-egress-0.3.1.nft"
STRANGER = Call(STRANGERS[0], HOSTS["h1"][0], PORTS[0], False)


class LoadingRulesTest(RulesCase):
    def tables(self) -> list[str]:
        return sorted(self.lab.run("h1", "nft list tables").splitlines())

    def test_an_unlisted_address_is_guarded_before_its_host_has_sent_anything(self) -> None:
        self.save({"port": PORTS[0]}, families=1)
        for self.one_file in (False, True):
            self.apply(["s"])
            self.assertFalse(self.lab.passes(Call(STRANGERS[1], UNLISTED["h1"][1], PORTS[0], False)))
            self.assertTrue(self.lab.passes(Call(STRANGERS[1], UNLISTED["h2"][1], PORTS[0], False)))

    def guard_container(self, listed: list[dict[str, object]], surveyed: bool = False) -> None:
        service = {"name": "s", "hosts": ["h1"], "listeners": [{"port": PORTS[0]}, *listed],
                   "program": {"container": "box"}}
        if surveyed:
            own = {"address": BOX, "port": PORTS[0]}
            service["instances"] = [{"hosts": ["h1"], "container_sockets": [own]}]
        self.save(catalog={"hosts": [{"name": name, "addresses": HOSTS[name]} for name in HOSTS],
                           "services": [service]})
        self.apply(["s"])

    def test_a_stranger_is_refused_at_a_containers_unlisted_address(self) -> None:
        self.guard_container([], surveyed=True)
        self.assertFalse(self.lab.passes(Call(STRANGERS[0], BOX, PORTS[0], False)))
        self.assertTrue(self.lab.passes(Call(STRANGERS[0], BOX, PORTS[1], False)))
        self.assertNotIn("NOT GUARDED", self.ask("s"))

    def test_a_containers_own_address_is_said_to_be_open_until_the_catalog_has_it(self) -> None:
        for listed in ([], [{"port": PORTS[0], "address": BOX}]):
            self.guard_container(listed)
            self.assertEqual(self.lab.passes(Call(STRANGERS[0], BOX, PORTS[0], False)), not listed)
            self.assertEqual("NOT GUARDED" in self.ask("s"), not listed)

    def test_the_unit_loads_every_perimeter_though_a_file_is_bad_and_no_link_is_up(self) -> None:
        self.save({"port": PORTS[0]})
        for name, flags in (("first", ["--egress", "--container-link=docker0"]), ("second", [])):
            self.ask("s", *flags, f"--name={name}", f"--out={self.folder}/out")
        (self.folder / "out/h1/bad.nft").write_text("nonsense")
        start = next(line for line in UNIT.read_text().splitlines() if line.startswith("ExecStart="))
        command = start.partition("=")[2].replace("$$", "$")
        command = command.replace("/etc/ripplemap/perimeters", f"{self.folder}/out/h1")
        self.lab.create("booting")
        for machine in ("booting", "h1"):
            self.lab.run(machine, f"! {command} 2>/dev/null")
            self.assertEqual(self.lab.run(machine, "nft list tables").count("ripplemap_"), 2)
        self.lab.run("h1", "nft delete table inet ripplemap_first")
        self.assertFalse(self.lab.passes(STRANGER))

    def test_a_trial_refuses_nothing_and_the_rules_end_it(self) -> None:
        self.save({"port": PORTS[0]})
        self.apply(["s", "--trial"])
        self.assertEqual(self.run_command("s", f"--noted={self.list_rules()}").returncode, 0)
        self.assertTrue(self.lab.passes(STRANGER))
        self.assertEqual(self.run_command("s", f"--noted={self.list_rules('-n')}").returncode, 3)
        for options, advice in (("-t", "--terse"), ("-s", "--stateless")):
            with self.assertRaisesRegex(AssertionError, advice):
                self.ask("s", f"--noted={self.list_rules(options)}")
        self.apply(["s"])
        self.assertEqual(self.tables(), ["table inet ripplemap_perimeter"])
        self.assertFalse(self.lab.passes(STRANGER))

    def test_a_trial_says_when_its_notes_are_full(self) -> None:
        self.save({"port": PORTS[0]})
        rules = self.ask("s", "--host=h1", "--trial", "--format=nftables")
        self.lab.run("h1", "nft -f -", rules.replace("size 65535", "size 1"))
        for client in (STRANGERS[0], OUTSIDERS[0]):
            self.assertTrue(self.lab.passes(STRANGER._replace(client=client)))
        self.assertIn("INCOMPLETE", self.ask("s", f"--noted={self.list_rules()}"))

    def test_the_rules_of_the_last_release_are_compared_and_replaced(self) -> None:
        self.save({"port": PORTS[0]}, {"port": PORTS[0], "address": SHARED, "shared": True})
        for flags, peers in ((["--egress"], {"vault, from unlisted machines behind h1"}),
                             ([], {"vault, from h1"})):
            self.lab.run("h1", f"nft -f {OLD_RULES}")
            answer = self.answer("s", "--strict", *flags, f"--against={self.list_rules()}")
            self.assertEqual({change["peer"] for change in answer["comparison"]["changes"]}, peers)
            self.apply(["s", "--strict", *flags])
            self.assertEqual(self.tables(), ["table inet ripplemap_perimeter"])


if __name__ == "__main__":
    unittest.main()

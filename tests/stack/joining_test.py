"""Hosts join a whole cluster, and their services are adopted. Needs root."""

import subprocess
import sys
import unittest

from stack import SOURCE


def play(scene: str) -> None:
    subprocess.run([sys.executable, "-B", SOURCE / "joining_scenes.py", scene], check=True)


class JoiningTest(unittest.TestCase):
    def test_a_new_hosts_services_are_on_the_map_two_minutes_after_one_command(self) -> None:
        play("adoption")

    def test_a_name_has_one_key_and_every_role_can_be_revoked(self) -> None:
        play("keys")

    def test_a_host_that_joined_after_the_backup_outlasts_its_restore(self) -> None:
        play("restored")

    def test_agents_and_etcd_members_hear_of_revocations_with_joining_off(self) -> None:
        play("without_joining")

    def test_rules_adopt_and_containers_are_guarded_with_joining_off(self) -> None:
        play("containers_without_joining")

    @unittest.expectedFailure
    def test_known_issue_a_perimeter_names_the_risk_of_containers_that_no_agent_can_find(self) -> None:
        play("containers_without_owners")

    def test_a_removed_node_that_boots_again_is_refused_beside_its_namesake(self) -> None:
        play("removed_nodes")

    def test_a_joined_agent_follows_its_collectors_without_a_restart(self) -> None:
        play("replaced_collectors")

    def test_a_revocation_outlasts_the_disks_of_all_but_the_detectors(self) -> None:
        play("lost_disks")

    def test_etcds_own_port_refuses_a_revoked_key(self) -> None:
        play("etcd_port")

    def test_every_role_outlives_its_first_certificate_without_a_restart(self) -> None:
        play("renewal")


if __name__ == "__main__":
    unittest.main()

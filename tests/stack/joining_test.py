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

    def test_every_role_outlives_its_first_certificate_without_a_restart(self) -> None:
        play("renewal")


if __name__ == "__main__":
    unittest.main()

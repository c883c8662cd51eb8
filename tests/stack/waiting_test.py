"""Rules between the clients of real servers, some of which wait for a client. Needs root."""

import subprocess
import sys
import unittest

from stack import SOURCE


class WaitingTest(unittest.TestCase):
    def test_no_rule_is_kept_while_a_server_waits_for_a_client(self) -> None:
        subprocess.run([sys.executable, "-B", SOURCE / "waiting_scene.py"], check=True)


if __name__ == "__main__":
    unittest.main()

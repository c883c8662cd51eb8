"""A whole cluster proves the waits of real servers. Needs root."""

import subprocess
import sys
import unittest

from stack import SOURCE


class ServersTest(unittest.TestCase):
    def test_waits_are_proved_across_unix_sockets_workers_containers_and_queues(self) -> None:
        subprocess.run([sys.executable, "-B", SOURCE / "depends_scene.py"], check=True)


if __name__ == "__main__":
    unittest.main()

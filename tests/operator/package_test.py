"""Reads the Debian package's systemd units. It starts none."""

import unittest

from programs import ROOT

NODE_UNIT = ROOT / "packaging/systemd/ripplemap@.service"
SHARED_FOLDERS = ["/etc/ripplemap", "/var/lib/ripplemap"]


def setting(name: str) -> list[str]:
    lines = [line.partition("=") for line in NODE_UNIT.read_text().splitlines()]
    return [word for key, _, value in lines if key == name for word in value.split()]


class NodeUnitTest(unittest.TestCase):
    def test_a_node_sees_only_its_own_folders(self) -> None:
        self.assertEqual(setting("TemporaryFileSystem"), [f"{folder}:ro" for folder in SHARED_FOLDERS])
        self.assertEqual(setting("BindPaths"), [f"{folder}/%i" for folder in SHARED_FOLDERS])

    def test_it_cannot_reach_the_others_through_proc(self) -> None:
        self.assertEqual(setting("PrivateUsers"), ["yes"])

    def test_a_call_that_the_filter_lacks_looks_absent_so_that_glibc_falls_back(self) -> None:
        units = [unit.read_text() for unit in NODE_UNIT.parent.glob("*.service")]
        filtered = [text for text in units if "SystemCallFilter=" in text]
        self.assertEqual([text.count("\nSystemCallErrorNumber=ENOSYS\n") for text in filtered], [1, 1])


if __name__ == "__main__":
    unittest.main()

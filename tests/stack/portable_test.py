"""The archive and the RPM work without Debian's libraries. Needs root and micromamba."""

import os
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import foreign_root
from tutorial_scene import PROGRAMS, ROOT

UNITS = "ripplemap-agent.service ripplemap-perimeters.service ripplemap@.service"


def play(package: Path) -> str:
    scene = Path(__file__).with_name("portable_scene.py")
    return subprocess.check_output([sys.executable, "-B", scene, package], text=True)


class PortableTest(unittest.TestCase):
    def test_both_packages_run_in_a_foreign_root(self) -> None:
        foreign_root.fetch()
        with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as pool:
            env = os.environ | {"BIN_DIR": str(PROGRAMS), "OUT_DIR": folder}
            subprocess.run([ROOT / "scripts/package", "portable"], env=env, check=True)
            packages = sorted(Path(folder).iterdir(), key=lambda package: package.suffix)
            self.assertEqual([package.suffix for package in packages], [".gz", ".rpm"])
            for package, output in zip(packages, pool.map(play, packages)):
                with self.subTest(package.name):
                    self.assertIn(UNITS, output)
                    self.assertRegex(output, "utf-16 .*café")
                    self.assertRegex(output, "cp1252 .*café")
                    self.assertRegex(output, "Record traffic +yes")
                    self.assertIn("The cluster took a command.", output)


if __name__ == "__main__":
    unittest.main()

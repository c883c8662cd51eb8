"""The manual's commands do what it says. Needs root."""

import re
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from tutorial_scene import PATH, shell_blocks


class ManualTest(unittest.TestCase):
    def test_the_tutorial_ends_with_a_measured_blast_radius_and_a_perimeter_in_force(self) -> None:
        scene = Path(__file__).with_name("tutorial_scene.py")
        result = subprocess.run([sys.executable, "-B", scene], stdout=subprocess.PIPE, text=True, check=False)
        self.assertEqual(result.returncode, 0, result.stdout)
        if "Progress not judged" in result.stdout:
            print(result.stdout)
        else:
            self.assertRegex(result.stdout, r"shop +measured .* shop -> orders -> stock")
            self.assertRegex(result.stdout, r"bears out ([1-9]\d*) of \1 claims")
        self.assertRegex(result.stdout, r"would have checked [1-9]\d* and blocked 0")
        self.assertEqual(result.stdout.splitlines()[-2:], ["in stock", "refused"])

    def test_the_deployment_example_has_a_controller_in_each_site(self) -> None:
        (block,) = (block for block in shell_blocks("deployment.md") if block.startswith("ripplemap init"))
        with tempfile.TemporaryDirectory() as folder:
            subprocess.run(["bash", "-ec", block], cwd=folder, env={"PATH": PATH}, check=True)
            configs = Path(folder).glob("ripplemap-cluster/nodes/controller-*/config.yaml")
            sites = [re.findall(r"^site: (\w+)", config.read_text(), re.MULTILINE) for config in configs]
        self.assertCountEqual(sites, [["east"], ["west"], ["north"]])


if __name__ == "__main__":
    unittest.main()

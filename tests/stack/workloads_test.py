"""Which programs count as another workload, where only their arguments can tell. Needs root."""

import subprocess
import sys
import unittest

from stack import SOURCE

LONG_OPTIONS = " ".join(f"-Xkey{number}=some.long.property.value" for number in range(20))


def strangers(*pairs: tuple[str, str]) -> list[bool]:
    """Whether each pair's second arguments of Python are taken for another workload than its first."""
    scene = [sys.executable, "-B", str(SOURCE / "workloads_scene.py")]
    said = subprocess.check_output([*scene, *(line for pair in pairs for line in pair)], text=True)
    return [f"stranger: {first} -> {second}" in said.splitlines() for first, second in pairs]


class WorkloadsTest(unittest.TestCase):
    def test_another_script_is_a_stranger_and_a_new_version_or_option_is_not(self) -> None:
        expected = {
            ("one.py", "billing.py"): True,
            ("-W ignore two.py", "-W ignore billing.py"): True,
            (f"{LONG_OPTIONS} three.py", "wiki.py"): True,
            ("shop-1.4.py", "-u shop-1.5.py"): False,
            ("cart.py", "-W ignore cart.py"): False,
            ("till-41.py", "till-42.py"): False,
            # Two services have this script. One is restarted, and the other's port gets its arguments.
            ("-Xorders server.py", "-Xstock server.py"): True,
            ("-Xstock server.py", "-Xstock server.py"): False,
        }
        self.assertEqual(dict(zip(expected, strangers(*expected), strict=True)), expected)

    def test_scripts_that_both_come_after_long_options_are_told_apart(self) -> None:
        many = " ".join([LONG_OPTIONS] * 10)
        path = "-X " + ":".join(f"key=/opt/libraries/library-{number}.jar" for number in range(1000))
        expected = {
            (f"{LONG_OPTIONS} shop.py", f"{LONG_OPTIONS} billing.py"): True,
            (f"{many} shop.py", f"{many} billing.py"): True,
            (f"{path} shop.py", f"{path} billing.py"): True,
            ("cart.py", f"{many} {path} cart.py"): False,
        }
        self.assertEqual(strangers(*expected), list(expected.values()))


if __name__ == "__main__":
    unittest.main()

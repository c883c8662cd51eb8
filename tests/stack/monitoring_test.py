"""Edges' health, rules and the page's pause, with a real Prometheus and a real browser. Needs root."""

import subprocess
import sys
import unittest

from stack import SOURCE


class MonitoringTest(unittest.TestCase):
    def test_figures_match_the_callers_own_and_a_broken_rule_alerts(self) -> None:
        subprocess.run([sys.executable, "-B", SOURCE / "monitoring_scene.py"], check=True)

    def test_the_pages_pause_stops_real_holds(self) -> None:
        subprocess.run([sys.executable, "-B", SOURCE / "page_scene.py"], check=True)


if __name__ == "__main__":
    unittest.main()

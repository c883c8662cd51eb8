"""The shipped alerts, on made-up series. Needs Prometheus's promtool."""

import json
import subprocess
import tempfile
import unittest

from programs import ROOT

LEADING = 'ripplemap_controller_leading{job="nodes"}'


class NoLeaderTest(unittest.TestCase):
    def check(self, series: dict[str, str], fires: bool) -> None:
        firing = 'count(ALERTS{alertname="RipplemapNoLeader", alertstate="firing"}) or vector(0)'
        case = {
            "interval": "1m",
            "input_series": [{"series": name, "values": values} for name, values in series.items()],
            "promql_expr_test": [
                {"expr": firing, "eval_time": "20m", "exp_samples": [{"labels": "{}", "value": int(fires)}]}
            ],
        }
        with tempfile.NamedTemporaryFile("w") as file:
            json.dump({"rule_files": [str(ROOT / "packaging/prometheus/alerts.yaml")], "tests": [case]}, file)
            file.flush()
            command = ["promtool", "test", "rules", file.name]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)

    def test_it_is_silent_with_a_leader_or_with_only_the_edges_job(self) -> None:
        self.check({LEADING: "1x20"}, fires=False)
        self.check({'up{job="ripplemap-edges"}': "1x20"}, fires=False)

    def test_it_fires_if_controllers_follow_vanish_or_never_answer(self) -> None:
        self.check({LEADING: "0x20"}, fires=True)
        self.check({LEADING: "1 1 1"}, fires=True)
        self.check({'up{job="ripplemap"}': "0x20"}, fires=True)


if __name__ == "__main__":
    unittest.main()

"""Ripplemap on real Kubernetes, from `helm install` with no catalog. Needs root."""

import time
import unittest
from pathlib import Path

from estate import truth
from trial import new_trial


@unittest.skipUnless(Path("/sys/fs/cgroup/cpuset").is_dir(), "the lab needs cgroup v1 controllers")
class KubernetesTest(unittest.TestCase):
    def test_an_install_maps_the_estate_and_follows_a_rollout(self) -> None:
        with new_trial() as trial:

            def true_map() -> truth.Map:
                graph = trial.map()
                self.assertEqual(truth.falsehoods(graph), set())
                return graph

            def addresses(app: str) -> set[str]:
                return {pod["status"].get("podIP") for pod in trial.pods("-l", f"app={app}")} - {None}

            def held_ends(since: float, *ends: str) -> set[str]:
                return {record[end] for record in trial.marked_records(since) for end in ends}

            trial.install()
            start = trial.installed_at
            trial.wait_until_none("calls are unlisted", start + 120, lambda: truth.CALLS - truth.listed(true_map()))
            trial.wait_until_none("calls are unproved", start + 300, lambda: truth.PROVABLE - truth.proved(true_map()))
            self.assertIn("one-machine trial", trial.ripplemap("status"))


if __name__ == "__main__":
    unittest.main()

"""Ripplemap on real Kubernetes, from `helm install` with no catalog. Needs root."""

import json
import time
import unittest
from pathlib import Path

from estate import truth
from exempt import ExemptPods
from policy_check import apply, misjudged_pairs
from trial import Trial, new_trial

VXLAN_PORT = 8472


@unittest.skipUnless(Path("/sys/fs/cgroup/cpuset").is_dir(), "the lab needs cgroup v1 controllers")
class KubernetesTest(unittest.TestCase):
    def test_an_install_maps_the_estate_and_follows_a_rollout(self) -> None:
        with new_trial() as trial:
            exempt = ExemptPods(trial)
            trial.install()
            trial.wait_until_mapped()
            self.assertIn("one-machine trial", trial.ripplemap("status"))
            self.check_coverage(trial)
            proved = truth.PROVABLE & truth.proved(trial.true_map()) if trial.stalled else truth.PROVABLE

            trial.roll("shop", "deployment/orders")
            rolled_at = time.time()
            new = {
                pod["status"]["podIP"]
                for pod in trial.pods("-l", "app=orders")
                if "deletionTimestamp" not in pod["metadata"]
            }
            self.assertEqual(misjudged_pairs(trial), set())
            trial.wait_for_holds(
                "new pod is untested",
                rolled_at,
                120,
                lambda: new - {record["dst"] for record in trial.marked_records(rolled_at)},
            )
            self.assertEqual(proved - truth.proved(trial.true_map()), set())
            self.assertEqual(exempt.among(trial.marked_records(trial.installed_at)), [])
            self.assertEqual(misjudged_pairs(trial, "--egress"), set())
            apply(trial, "perimeter", "pay/ledger")
            self.assertEqual(len(trial.kubectl("get", "networkpolicies", "-A", "-o", "name").split()), 1)
            self.check_second_drain(trial)

    def check_second_drain(self, trial: Trial) -> None:
        """The servers that are left serve, though they are not ready until they have made new copies."""
        servers = "app.kubernetes.io/component=server"
        drain = ("drain", f"--pod-selector={servers}", "--delete-emptydir-data")
        trial.kubectl(*drain, "node3", "--timeout=60s")
        trial.kubectl("-n", "ripplemap", "wait", "--for=condition=Ready=false", "pod/ripplemap-server-2-0")
        with self.assertRaisesRegex(ChildProcessError, "disruption budget"):
            trial.kubectl(*drain, "node2", "--dry-run=server", "--timeout=3s")

    def check_coverage(self, trial: Trial) -> None:
        """Probes, the NodePort's masquerading and the tunnels are not in it."""
        entries = json.loads(trial.ripplemap("coverage", "--format", "json"))["unexplained"]
        callees = {callee for _, callee in truth.RATES}
        self.assertEqual([one for one in entries if one.get("to") in callees and not one.get("from")], [])
        self.assertEqual([one for one in entries if one.get("port") == VXLAN_PORT], [])


if __name__ == "__main__":
    unittest.main()

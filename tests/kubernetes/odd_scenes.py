"""Tries Ripplemap on odd_estate.py. A model that wrote none of its code wrote these tests.

They take about six minutes, so run them by hand, as root: python3 -B tests/kubernetes/odd_scenes.py -v
"""

import json
import time
import unittest
from typing import Any

import odd_estate as estate
import yaml
from policies import Object, Policies
from trial import HERE, new_trial

NODE2 = {
    "metadata": {"namespace": estate.SPACE},
    "spec": {"hostNetwork": True},
    "status": {"podIP": "10.200.0.12"},
}


def named(workload: str) -> str:
    return f"{estate.SPACE}/{workload}"


def pod(**labels: str) -> Object:
    return {
        "metadata": {"namespace": estate.SPACE, "labels": labels},
        "spec": {},
        "status": {"podIP": "10.244.1.99"},
    }


class OddScenes(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.trial = trial = cls.enterClassContext(new_trial("routed"))
        trial.kubectl("delete", "namespace", "shop", "pay", "--wait=false")
        trial.run(HERE / "lab/image", "odd", *estate.PROGRAMS)
        trial.install()
        trial.wait_until_none("agent is silent", time.time() + 120, lambda: trial.map()["unheard_hosts"])
        trial.kubectl("-n", "ripplemap", "rollout", "status", "daemonset", "--timeout=120s")
        trial.kubectl("apply", "-f", "-", text=estate.manifest())
        trial.kubectl("-n", estate.SPACE, "rollout", "status", "deployment", "--timeout=120s")
        trial.kubectl("-n", estate.SPACE, "label", "pod", "-l", "app=stray", "app=taken-out", "--overwrite")
        time.sleep(200)  # rates are due in two minutes, and only time can show that nothing is held
        cls.map, cls.held = trial.map(), trial.marked_records(trial.installed_at)

    def calls(self, caller: str, callee: str) -> list[dict[str, Any]]:
        entries = self.map["unexplained"] + [edge for edge in self.map["edges"] if edge["kind"] == "calls"]
        return [one for one in entries if (one.get("from"), one.get("to")) == (named(caller), named(callee))]

    def address(self, workload: str) -> str:
        return str(self.trial.pods("-l", f"app={workload}")[0]["status"]["podIP"])

    def holds(self, **fields: object) -> list[dict[str, Any]]:
        self.assertTrue(self.held)
        return [record for record in self.held if fields.items() <= record.items()]

    def policies(self, workload: str, *options: str) -> Policies:
        options = (*options, "--accept=young", "--format=kubernetes")
        text = self.trial.ripplemap("perimeter", named(workload), *options)
        namespaces = json.loads(self.trial.kubectl("get", "namespaces", "-o", "json"))["items"]
        return Policies(list(yaml.safe_load_all(text)), namespaces)

    def test_the_true_calls_are_listed_and_no_others(self) -> None:
        names = {name for pair in estate.CALLS for name in pair}
        self.assertEqual({(a, b) for a in names for b in names if self.calls(a, b)}, estate.CALLS)

    def test_rates_of_requests_agree_with_the_clients_logs(self) -> None:
        for caller, callee in (("browser", "edge"), ("scraper", "api"), ("detour", "portal")):
            log = ("-n", estate.SPACE, "logs", f"deployment/{caller}", "--since=100s")
            listed = sum(
                one.get("calls_per_s") or one["requests_per_s"] for one in self.calls(caller, callee)
            )
            self.assertAlmostEqual(
                100 * listed / self.trial.kubectl(*log).count("ok"), 1, delta=0.1, msg=caller
            )

    def test_fifty_requests_on_a_connection_count_as_one_connection(self) -> None:
        self.assertLess(self.calls("payer", "inlet")[0]["connections_per_s"], 2)

    def test_exempt_deployments_are_not_held(self) -> None:
        self.assertEqual(self.holds(dst=self.address("vault")) + self.holds(dst_port=9100), [])

    def test_an_exempt_replica_set_is_not_held(self) -> None:
        self.assertEqual(self.holds(dst=self.address("legacy")), [])

    def test_an_exempt_pod_on_its_nodes_network_has_no_call_held(self) -> None:
        self.assertEqual(self.holds(src=self.address("scraper"), dst=self.address("api")), [])

    def test_an_exempt_pod_has_no_call_held_at_a_node_port(self) -> None:
        self.assertEqual(self.holds(src="10.200.0.11", dst=self.address("inlet")), [])

    def test_an_undeclared_port_on_a_nodes_network_makes_no_false_suspects(self) -> None:
        entries = [one for one in self.map["unexplained"] if one.get("to") == named("hidden")]
        self.assertLessEqual({name for one in entries for name in one["candidates"]}, {named("seeker")})

    def test_a_policy_tells_a_canary_from_its_sibling(self) -> None:
        policies, api = self.policies("api"), pod(app="api", version="v1")
        self.assertTrue(policies.allow(pod(app="web", version="v1"), api, 8080))
        self.assertFalse(policies.allow(pod(app="web", version="v2", track="canary"), api, 8080))

    def test_a_policy_outlasts_a_rollout_beside_a_canary(self) -> None:
        self.assertTrue(self.policies("api").allow(pod(app="web", version="v2"), pod(app="api"), 8080))

    def test_a_policy_admits_a_pods_call_through_a_node_port(self) -> None:
        accepted = self.policies("portal", "--accept=cluster,nodes")
        self.assertTrue(accepted.allow(NODE2, pod(app="portal"), 8080))

    def test_two_workloads_of_one_name_admit_no_stranger(self) -> None:
        policies, config = self.policies("config"), pod(app="config")
        self.assertTrue(policies.allow(pod(app="beta-cleanup", version="v1"), config, 8080))
        for other in ("beta", "stranger"):
            self.assertFalse(policies.allow(pod(app=other, version="v1"), config, 8080))

    def test_a_relabelled_pod_takes_no_label_from_its_workload(self) -> None:
        self.assertIn(named("stray"), self.trial.ripplemap("perimeter", "--label", "app=stray"))

    def test_the_dry_run_agrees_with_the_policy_on_a_relabelled_pod(self) -> None:
        command = f"ripplemap perimeter {named('logs')} --dry-run --last 1m --format=json || :"
        verdicts = json.loads(self.trial.as_operator("sh", "-c", command))["dry_run"]
        admitted = self.policies("logs").allow(pod(app="taken-out", version="v1"), pod(app="logs"), 8080)
        self.assertTrue(admitted or verdicts.get("blocked") or verdicts.get("unknown"))


if __name__ == "__main__":
    unittest.main()

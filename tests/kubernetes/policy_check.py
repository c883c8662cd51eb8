"""Applies Ripplemap's default policies to the estate, and compares what they admit with its true calls."""

import json
from itertools import permutations

from estate import truth
from policies import Object, Policies
from trial import Trial

PORTS = {"shop/orders": (15006, "TCP"), "shop/stock": (7000, "TCP"), truth.DNS: (53, "UDP")}


def workload_of(pod: Object) -> str:
    return f"{pod['metadata']['namespace']}/{pod['metadata']['labels'].get('app', 'coredns')}"


def policy_faults(trial: Trial) -> set[str]:
    for team in ("shop", "pay"):
        text = trial.ripplemap(
            "perimeter", "--label", f"team={team}", "--name", team, "--format", "kubernetes"
        )
        trial.kubectl("apply", "-f", "-", text=text)
    kinds = ("networkpolicies", "namespaces")
    policies = Policies(
        *(json.loads(trial.kubectl("get", kind, "-A", "-o", "json"))["items"] for kind in kinds)
    )
    pods = [pod for pod in trial.pods("-l", "!app.kubernetes.io/name") if "podIP" in pod["status"]]
    faults = set()
    for client, server in permutations(pods, 2):
        pair = (workload_of(client), workload_of(server))
        allowed = policies.allow(client, server, *PORTS.get(pair[1], (8080, "TCP")))
        if pair in truth.CALLS and not allowed:
            faults.add(f"a policy cuts {pair}")
        if pair not in truth.CALLS and allowed and pair[1] != truth.DNS:
            faults.add(f"a policy admits {pair}")
    return faults

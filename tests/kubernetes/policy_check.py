"""Applies the default policies for the whole estate, and judges every pair of its pods."""

import json
import re
from itertools import permutations

from estate import truth
from policies import Object, Policies
from trial import Trial

WORKLOADS = sorted({name for pair in truth.CALLS for name in pair} - {truth.DNS})
SOCKETS = {truth.DNS: (53, "UDP"), "shop/stock": (7000, "TCP"), "shop/orders": (15006, "TCP")}


def workload_of(pod: Object) -> str:
    labels = pod["metadata"].get("labels", {})
    name = labels.get("app", pod["metadata"]["name"].partition("-")[0])
    return f"{pod['metadata']['namespace']}/{name}"


def apply(trial: Trial, *perimeter: str) -> None:
    """As the file's first lines say. A client outside calls a NodePort, so every node must be admitted."""
    text = trial.ripplemap(*perimeter, "--accept=cluster,nodes,young", "--format=kubernetes")
    trial.on(
        "control", "sh", "-c", re.findall("Apply it with: (.*)", text)[0].replace("FILE", "-"), text=text
    )


def misjudged_pairs(trial: Trial, *options: str) -> set[truth.Pair]:
    """True calls that are cut, and other pairs that are admitted. A dry run that cuts a record raises."""

    def items(kind: str) -> list[Object]:
        return list(json.loads(trial.kubectl("get", kind, "-A", "-o", "json"))["items"])

    perimeter = ["perimeter", *WORKLOADS, *options]
    # It also exits with 3 for a record whose address two pods have had, which it can't judge.
    dry_run = ("sh", "-c", 'ripplemap "$@" --dry-run --format=json || [ $? = 3 ]', "sh", *perimeter)
    verdicts = json.loads(trial.as_operator(*dry_run))["dry_run"]
    print("The dry run can't judge:", verdicts.get("unknown"))
    assert int(verdicts["guarded_connections"]) > 0 and not verdicts.get("blocked"), verdicts
    apply(trial, *perimeter)
    policies = Policies(items("networkpolicies"), items("namespaces"))
    pods = [pod for pod in items("pods") if pod["status"].get("podIP") and not pod["spec"].get("hostNetwork")]
    assert set(map(workload_of, pods)) >= {*WORKLOADS, truth.DNS}
    wrong = set()
    for client, server in permutations(pods, 2):
        pair = workload_of(client), workload_of(server)
        guarded = pair[1] in WORKLOADS or ("--egress" in options and pair[0] in WORKLOADS)
        wanted = not guarded or pair in truth.CALLS or pair[1] == truth.DNS
        if policies.allow(client, server, *SOCKETS.get(pair[1], (8080, "TCP"))) != wanted:
            wrong.add(pair)
    return wrong

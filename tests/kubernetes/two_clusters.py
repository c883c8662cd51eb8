"""One map of two clusters with the same names and pod addresses, and of a plain host that joins.
Exits with 0 only if every call is listed, the busy ones are proved, and none is false.

Run it as root: python3 -B tests/kubernetes/two_clusters.py
"""

import base64
import json
import os
import subprocess
import time

from estate import truth
from trial import CHART, HERE, ROOT, Trial, new_trial

SERVERS = ("10.200.0.11", "10.200.0.12", "10.200.0.13")
PLAIN_HOST = "10.200.0.2"  # the second lab's control machine, which is no node
ACROSS = {("west/shop/client", "app-8000"), ("app-8000", "shop/storefront")}


def in_west(pairs: set[truth.Pair]) -> set[truth.Pair]:
    return {(f"west/{caller}", f"west/{callee}") for caller, callee in pairs}


def secret(trial: Trial, name: str) -> dict[str, str]:
    data = json.loads(trial.kubectl("-n", "ripplemap", "get", "secret", name, "-o", "json"))["data"]
    return {key: base64.b64decode(value).decode() for key, value in data.items()}


def connect(east: Trial, west: Trial) -> None:
    far = (west.folder / "control/pid").read_text().strip()
    near = (east.folder / "control/pid").read_text().strip()
    link = f"ip link add west master switch up type veth peer name east netns {far}"
    east.run("nsenter", "--target", near, "--net", *link.split())
    west.on("control", *"ip link set east master switch up".split())


def install(east: Trial, west: Trial) -> None:
    east.install("servers.serviceType=LoadBalancer", f"servers.addresses={{{','.join(SERVERS)}}}")
    for number, address in enumerate(SERVERS, 1):  # as a balancer does that lends the nodes' addresses
        status = json.dumps({"status": {"loadBalancer": {"ingress": [{"ip": address}]}}})
        server = f"service/ripplemap-server-{number}"
        east.kubectl("-n", "ripplemap", "patch", server, "--subresource=status", "-p", status)

    authority = secret(east, "ripplemap-trust")["authority.pem"]
    west.install(f"join.controllers={{{':7443,'.join(SERVERS)}:7443}}", f"join.authority={authority}")
    access = (f"--from-literal={key}={value}" for key, value in secret(west, "ripplemap-watcher").items())
    east.kubectl("-n", "ripplemap", "create", "secret", "generic", "west", *access)
    other = json.dumps([{"name": "west", "server": f"https://{PLAIN_HOST}:6443", "secret": "west"}])
    east.helm("upgrade", "ripplemap", CHART, "--reuse-values", "--set-json", f"otherClusters={other}")


def add_plain_host(east: Trial, west: Trial) -> None:
    """Its programs end with the lab."""
    program = os.environ.get("BIN_DIR", f"{ROOT}/build/bin") + "/ripplemap"
    token = east.ripplemap("token", "--site", "kubernetes").strip()
    for command in (
        [str(west.folder / "app"), "-listen=:8000", "10.200.0.12:30080"],
        [program, "join", token, "--name", "plain", "--serve"],
    ):
        subprocess.Popen(
            [HERE / "lab/on", "control", *command], env=west.environment, stdout=subprocess.DEVNULL
        )
    pod = f"run client --image=lab/app:1 --image-pull-policy=Never --command -- app -rate=5 {PLAIN_HOST}:8000"
    west.kubectl("-n", "shop", *pod.split())


def main() -> None:
    with new_trial() as east, new_trial(LAB_NUMBER="2", LAB_NODES="2") as west:
        connect(east, west)
        install(east, west)
        east.installed_at = time.time()
        add_plain_host(east, west)
        calls = truth.CALLS | in_west(truth.CALLS) | ACROSS
        provable = truth.PROVABLE | in_west(truth.PROVABLE)
        east.wait_until_none("call is unlisted", time.time() + 180, lambda: calls - truth.listed(east.map()))
        east.wait_until_none(
            "call is unproved", time.time() + 400, lambda: provable - truth.proved(east.map())
        )
        print(east.ripplemap("status"), east.ripplemap("coverage"))
        ours = {name for pair in calls for name in pair if not name.endswith(truth.DNS)}
        false = {pair for pair in truth.listed(east.map()) - calls if ours & set(pair)}
        assert not false, false


if __name__ == "__main__":
    main()

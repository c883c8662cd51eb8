"""A lab with the estate in it, and Ripplemap installed as a user would."""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from ipaddress import ip_address
from pathlib import Path
from typing import Any

from estate import truth

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
sys.path.append(str(HERE.parent / "stack"))
from progress import blame_stalls_or_fail  # noqa: E402

CHART = ROOT / "packaging/helm/ripplemap"
NODES = ("node1", "node2", "node3")


class Trial:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.environment = {**os.environ, "LAB_DIR": str(folder)}
        self.installed_at = time.time()
        self.stalled = False  # so that a wait for holds was in vain

    def run(self, *command: str | Path, text: str = "") -> str:
        done = subprocess.run(command, env=self.environment, input=text, capture_output=True, text=True)
        if done.returncode != 0:
            raise ChildProcessError(f"{' '.join(map(str, command))}: {done.stdout}{done.stderr}")
        return done.stdout

    def on(self, machine: str, *command: str | Path, text: str = "") -> str:
        return self.run(HERE / "lab/on", machine, *command, text=text)

    def kubectl(self, *arguments: str, text: str = "") -> str:
        return self.on("control", "kubectl", *arguments, text=text)

    def helm(self, *arguments: str | Path) -> None:
        self.on("control", "helm", "-n", "ripplemap", *arguments)

    def as_operator(self, *command: str) -> str:
        return self.kubectl("-n", "ripplemap", "exec", "deploy/ripplemap-cli", "--", *command)

    def ripplemap(self, *arguments: str) -> str:
        return self.as_operator("ripplemap", *arguments)

    def install(self, *values: str) -> None:
        self.installed_at = time.time()
        options = (f"--set={value}" for value in ("image.pullPolicy=Never", *values))
        self.helm("install", "ripplemap", CHART, "--create-namespace", *options)

    def map(self) -> truth.Map:
        return dict(json.loads(self.ripplemap("map", "--current-rates")))

    def pods(self, *selection: str) -> list[dict[str, Any]]:
        return list(json.loads(self.kubectl("get", "pods", "-A", "-o", "json", *selection))["items"])

    def roll(self, namespace: str, *workloads: str) -> None:
        self.kubectl("-n", namespace, "rollout", "restart", *workloads)
        for workload in workloads:
            self.kubectl("-n", namespace, "rollout", "status", workload, "--timeout=120s")

    def pass_address(self, node: str, giver: str, taker: str) -> str:
        """Has one Deployment's only pod end on the node, and another's next pod take its address."""

        def move(workload: str, to: str) -> str:
            namespace, name = workload.split("/")
            template = {"metadata": {"annotations": {"moved": str(time.time())}}, "spec": {"nodeName": to}}
            self.kubectl(
                "-n",
                namespace,
                "patch",
                "deployment",
                name,
                "-p",
                json.dumps({"spec": {"template": template}}),
            )
            self.kubectl("-n", namespace, "rollout", "status", "deployment", name, "--timeout=120s")
            while len(pods := self.pods("-l", f"app={name}")) > 1:
                time.sleep(0.2)
            return str(pods[0]["status"]["podIP"])

        while True:  # a run of the CronJob may get there first
            address = move(giver, node)
            move(giver, NODES[NODES.index(node) - 1])
            (self.folder / node / "lib/cni/networks/lab/last_reserved_ip.0").write_text(
                str(ip_address(address) - 1)
            )
            if move(taker, node) == address:
                return address

    def traces(self) -> list[str]:
        """What Ripplemap has on the nodes."""
        look = "ip link | grep -o 'rmap-[a-z0-9-]*'; "
        look += "find /run /var/lib /etc -maxdepth 1 -name '*ripplemap*' -newer /etc/hosts"
        return [f"{node}: {trace}" for node in NODES for trace in self.on(node, "sh", "-c", look).split()]

    def marked_records(self, since: float) -> list[dict[str, Any]]:
        """The agents' records that have a hold in them."""
        age = f"{time.time() - since:.0f}s"
        records = map(
            json.loads, self.ripplemap("flows", "query", "--all", "--partial", "--from", age).splitlines()
        )
        return [one for one in records if one.get("marks") or one.get("trial", {}).get("marked")]

    def wait_until_none(self, what: str, deadline: float, left: Callable[[], object]) -> None:
        """Waits until `left` returns something empty. A command that fails in it is tried again."""
        while True:
            try:
                missing = left()
            except ChildProcessError as failure:
                missing = failure
            if time.time() > deadline:
                raise TimeoutError(f"{what}: {missing}")
            if not missing:
                print(f"No {what}, {time.time() - self.installed_at:.0f} s after helm install", flush=True)
                return
            time.sleep(2)

    def wait_for_holds(self, what: str, since: float, seconds: float, left: Callable[[], object]) -> None:
        """As wait_until_none, unless stalls forbid holds. Once they have, it waits no more."""
        if self.stalled:
            return
        try:
            self.wait_until_none(what, since + seconds, left)
        except TimeoutError as error:
            agents = ("-l", "app.kubernetes.io/component=agent", "--all-containers", "--tail=-1")
            log = self.folder / "agents.log"
            log.write_text(self.kubectl("-n", "ripplemap", "logs", *agents))
            blame_stalls_or_fail(str(error), log, seconds)
            self.stalled = True

    def true_map(self) -> truth.Map:
        graph = self.map()
        assert not truth.falsehoods(graph), truth.falsehoods(graph)
        return graph

    def wait_until_mapped(self) -> None:
        start = self.installed_at
        self.wait_until_none(
            "call is unlisted", start + 120, lambda: truth.CALLS - truth.listed(self.true_map())
        )
        proved: set[truth.Pair] = set()

        def unproved() -> set[truth.Pair]:
            now = truth.proved(self.true_map())
            if now - proved:
                print(f"Proved by {time.time() - start:.0f} s:", *sorted(now - proved), flush=True)
            proved.update(now)
            return truth.PROVABLE - now

        self.wait_for_holds("call is unproved", start, 300, unproved)

    def show_state(self) -> None:
        logs = (
            "-n",
            "ripplemap",
            "logs",
            "-l",
            "app.kubernetes.io/name=ripplemap",
            "--all-containers",
            "--tail=15",
        )
        with contextlib.suppress(ChildProcessError):
            print(self.kubectl("get", "pods", "-A", "-o", "wide"), self.kubectl(*logs), file=sys.stderr)
            print(self.ripplemap("status"), self.ripplemap("coverage"), file=sys.stderr)


@contextlib.contextmanager
def new_trial(link: str = "vxlan", **settings: str) -> Iterator[Trial]:
    """Ripplemap's image is on the nodes, but nothing of it is installed yet."""
    with tempfile.TemporaryDirectory(
        prefix="ripplemap-kubernetes-"
    ) as folder, contextlib.ExitStack() as ending:
        trial = Trial(Path(folder) / "lab")
        trial.environment.setdefault("LAB_LINK", link)
        trial.environment.update(settings)
        image = Path(folder) / "image.tar"
        trial.run(HERE / "lab/install")
        try:
            with ThreadPoolExecutor() as beside:
                packing = beside.submit(trial.run, ROOT / "scripts/image", image)
                trial.run(HERE / "lab/up")
                deploying = beside.submit(trial.run, HERE / "estate/deploy")
                packing.result()
                trial.run(HERE / "lab/load", image)
                deploying.result()
            outsider = [trial.folder / "app", f"-rate={truth.OUTSIDE_RATE}", "10.200.0.13:30080"]
            ending.enter_context(
                subprocess.Popen(
                    [HERE / "lab/on", "control", *outsider],
                    env=trial.environment,
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )
            )
            yield trial
        except Exception:
            trial.show_state()
            raise
        finally:
            trial.run(HERE / "lab/down")

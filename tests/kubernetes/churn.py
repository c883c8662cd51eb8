"""Half an hour of rollouts, scaling, evictions, reused addresses and a stopped API server, and then
an upgrade and an uninstall. Exits with 0 only if the map stayed true.

Run it as root: python3 -B tests/kubernetes/churn.py
"""

import argparse
import contextlib
import json
import random
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable

from estate import truth
from estate.calls import TrueCalls
from exempt import ExemptPods
from policy_check import misjudged_pairs
from trial import CHART, HERE, NODES, Trial, new_trial

SHOP = (
    "deployment/storefront",
    "deployment/orders",
    "deployment/search",
    "deployment/shopper",
    "statefulset/stock",
    "daemonset/cache",
)
RATE_TOLERANCE = 0.1


def roll(trial: Trial, dice: random.Random) -> None:
    trial.roll("shop", *dice.sample(SHOP, 3))
    trial.roll("pay", "deployment/payments")


def scale(trial: Trial, dice: random.Random) -> None:
    for workload in ("deployment/storefront", "deployment/orders", "statefulset/stock"):
        trial.kubectl("-n", "shop", "scale", workload, f"--replicas={dice.randint(1, 4)}")


def evict(trial: Trial, dice: random.Random) -> None:
    name = dice.choice(trial.pods("-l", "app in (stock,cache,storefront,orders)"))["metadata"]["name"]
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
    path = f"/api/v1/namespaces/shop/pods/{name}/eviction"
    trial.kubectl("create", "--raw", path, "-f", "-", text=json.dumps(eviction))


def reuse_address(trial: Trial, dice: random.Random) -> None:
    """The exempt workload takes another's address, and then a third takes the one that it had."""
    node = dice.choice(NODES)
    trial.pass_address(node, "shop/search", truth.EXEMPT)
    trial.pass_address(node, truth.EXEMPT, "pay/payments")


def stop_api_server(trial: Trial, dice: random.Random) -> None:
    """It stops in the middle of a rollout, so that pods start and end unseen."""
    trial.kubectl("-n", "pay", "rollout", "restart", "deployment/ledger", "deployment/payments")
    time.sleep(0.3)
    trial.run(HERE / "lab/api", "stop")
    time.sleep(dice.uniform(20, 90))
    trial.run(HERE / "lab/api", "start")
    trial.kubectl("-n", "pay", "rollout", "status", "deployment", "--timeout=180s")


EVENTS: tuple[Callable[[Trial, random.Random], None], ...] = (
    roll,
    scale,
    evict,
    reuse_address,
    stop_api_server,
)


class Judge:
    """Reads the map every few seconds."""

    def __init__(self, trial: Trial) -> None:
        self.trial = trial
        self.exempt = ExemptPods(trial)
        self.calls = TrueCalls(trial.folder)
        self.faults: Counter[str] = Counter()
        self.counts: Counter[str] = Counter()
        self.worst_rate = 0.0
        self.version = 0

    def note(self, fault: str) -> None:
        if fault not in self.faults:
            print(time.strftime("%T"), "FAULT:", fault, flush=True)
        self.faults[fault] += 1

    def read_map(self) -> None:
        graph = self.trial.map()
        if graph["version"] < self.version:
            self.note("the version went back")
        self.version = graph["version"]
        for claim in truth.falsehoods(graph):
            self.note(f"false {claim}")
        for pair in (truth.PROVABLE - set(truth.edges(graph))) | (truth.CALLS - truth.listed(graph)):
            self.note(f"lost {pair}")
        errors = truth.rate_errors(graph)
        for pair, error in errors.items():
            self.counts["rates_off_the_nominal"] += error > RATE_TOLERANCE
            # Once its API server is back, Kubernetes may take every node for dead, and stop the traffic.
            levels = self.calls.unusual_levels(pair) + [truth.RATES[pair]] * self.calls.was_usual(pair)
            rate = truth.edges(graph)[pair]["calls_per_s"]
            if all(abs(rate - level) > RATE_TOLERANCE * level for level in levels):
                self.note(f"a rate of {rate} for {pair}")
                self.counts["wrong_rates"] += 1
        self.worst_rate = max([self.worst_rate, *errors.values()])
        self.counts.update(
            maps=1,
            known_rates=len(errors),
            unknown_rates=len(truth.PROVABLE - set(errors)),
            stale_edges=len(truth.PROVABLE - truth.proved(graph)),
        )

    def read_holds(self, since: float) -> None:
        records = self.trial.marked_records(since)
        self.counts.update(records_with_holds=len(records))
        for record in self.exempt.among(records):
            self.note(f"the exempt workload was held: {record}")

    def read_policies(self) -> None:
        try:
            for pair in misjudged_pairs(self.trial):
                self.note(f"the policies misjudge {pair}")
        except (ChildProcessError, AssertionError) as refusal:
            self.note(str(refusal))

    def watch(self, stop: threading.Event) -> None:
        while not stop.wait(5):
            with contextlib.suppress(ChildProcessError):  # kubectl needs the API server
                self.read_map()


def churn(trial: Trial, judge: Judge, seconds: float, dice: random.Random) -> None:
    end = time.time() + seconds
    events: list[Callable[[Trial, random.Random], None]] = []
    while time.time() < end:
        events = events or dice.sample(EVENTS, len(EVENTS))
        event, began = events.pop(), time.time()
        print(time.strftime("%T"), event.__name__, flush=True)
        event(trial, dice)
        time.sleep(20)
        judge.counts[event.__name__] += 1
        judge.read_holds(began - 10)


def upgrade_and_reinstall(trial: Trial, judge: Judge) -> None:
    def read() -> None:
        trial.wait_until_none("command fails", time.time() + 60, judge.read_map)

    trial.helm("upgrade", "ripplemap", CHART, "--reuse-values", "--set", "agents.config.spool_mib=32")
    read()

    def records(age: str) -> set[str]:
        return set(trial.ripplemap("flows", "query", "--all", "--partial", "--from", age).splitlines())

    for values in ([], ["servers.deleteData=true"]):
        trial.wait_until_none("record is missing", time.time() + 60, lambda: not records("5m"))
        kept = records("5m")
        trial.helm("uninstall", "ripplemap")
        if (traces := trial.traces()) != [f"{node}: /var/lib/ripplemap-servers" for node in NODES]:
            judge.note(f"an uninstall left {traces}")
        if values:
            trial.kubectl("delete", "namespace", "ripplemap")
        trial.install(*values)
        read()
        trial.wait_until_none("record is lost", time.time() + 60, lambda: len(kept - records("10m")))
    trial.helm("uninstall", "ripplemap")
    for trace in trial.traces():
        judge.note(f"the last uninstall left {trace}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with new_trial() as trial:
        judge = Judge(trial)
        trial.install()
        try:
            trial.wait_until_mapped()
        except TimeoutError as late:
            judge.note(f"too late: {late}")
            trial.wait_until_none(
                "call is unproved", time.time() + 600, lambda: truth.PROVABLE - truth.proved(trial.true_map())
            )
        stop = threading.Event()
        reader = threading.Thread(target=judge.watch, args=(stop,), daemon=True)
        reader.start()
        churn(trial, judge, 60 * options.minutes, random.Random(options.seed))
        stop.set()
        reader.join()
        print(trial.ripplemap("status"), trial.ripplemap("coverage"), dict(judge.counts), flush=True)
        judge.read_policies()
        upgrade_and_reinstall(trial, judge)
    print(
        json.dumps({**judge.counts, "worst_rate_error": round(judge.worst_rate, 3), "faults": judge.faults})
    )
    return 1 if judge.faults or not judge.counts["records_with_holds"] else 0


if __name__ == "__main__":
    sys.exit(main())

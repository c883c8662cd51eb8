"""The traffic on a cluster's hosts, and the clients that record its history."""
import hashlib
import json
import queue
import random
import re
import subprocess
import threading
import time
from collections.abc import Callable
from typing import Any

import grpc

from batch import make_batch, varint
from cluster import BUDGETS, HOW, OWNERLESS, SHUT, SINKS, SITES, Cluster, sh
from history import CLAIMS, Json
from joining import JOINED, NEW_CALL, NEWCOMERS, RULED_OUT, WATCHED
from monitoring import monitor
from router import AGENTLESS

LOAD = {"east": (1100, 1100, 1), "west": (700, 20, 25), "north": (120, 120, 1)}  # high rate, low rate, period


def count_records(command: str) -> dict[str, int]:
    """How many records a query prints for each kind, host and span. Python would stall the other clients."""
    tally = """awk -F'"' 'match($0, /"span":[0-9]+/) {n[$4 " " $8 " " substr($0, RSTART + 7, RLENGTH - 7)]++}
        END {for (key in n) print key "=" n[key]}'"""
    text = subprocess.run(f"{command} | {tally}", shell=True, capture_output=True, text=True).stdout
    return {key: int(count) for key, count in re.findall(r"(.*)=(\d+)", text)}


class Lab(Cluster):
    def start_traffic(self, scale: float, turns: int) -> None:
        for name, share in BUDGETS.items():
            self.insist("budget", name, f"{share:.1%}" if share else "exempt")
            self.log("lowered", place=self.services[name][:2], share=share)
        for name in (WATCHED, RULED_OUT):
            self.log("lowered", place=self.services[name][:2], share=0)
        self.epoch = time.time()
        self.log(
            "mesh",
            epoch=self.epoch,
            hosts=self.addresses,
            services=self.services,
            sinks=SINKS,
            unnamed=["north1", OWNERLESS, AGENTLESS],  # where no caller can be named
        )

        def call(name: str, chance: float, how: str, wait: int) -> str:
            host, port, _ = self.services[name]
            ports, until = SINKS if "sink" in name else 1, 300 if "gone" in name else 10**6
            return f"{self.addresses[host]}:{port}:{chance}:{ports}:{until}:{how}:{wait}"

        def run(host: str, mode: str, *rest: Any) -> None:
            """Runs it on one CPU, since waking another is slow on a virtual machine."""
            cpu = self.traffic_cpus[
                {"east0": 0, "east1": 0, "east2": 1, "east3": 1}.get(host, 2) % len(self.traffic_cpus)
            ]
            command = ["taskset", "-c", cpu, "./traffic", mode, *rest]
            self.traffic.append(self.spawn(self.addresses[host], command, "logs/traffic.log"))

        probe = ["./traffic", "probe", "calls/stalls", str(self.traffic_cpus[-1])]
        self.traffic.append(subprocess.Popen(["taskset", "-c", ",".join(map(str, self.cpus)), *probe]))
        self.traffic.append(subprocess.Popen(["./traffic", "tap", "calls/left"]))
        processes = {}  # one for each service, but one for a site's sinks, and one for all of north1
        for name, (host, port, calls) in self.services.items():
            if name == SHUT:
                continue
            shared = "sink" in name or host == "north1"
            processes.setdefault((host, shared or name), []).append(
                f"{port}=" + ",".join(call(*c) for c in calls)
            )
        for (host, _), specs in processes.items():
            run(host, "serve", "calls/rows", int(self.epoch * 1e6), *specs)
        time.sleep(1)
        run("north0", "load", "calls/rows", self.hosts["west0"], 8006, 5, 5, 1, "n", 1)
        run("north0", "load", "calls/rows", self.hosts["north2"], 8010, 40, 40, 1, "p", turns)
        run("west0", "load", "calls/rows", self.hosts["west3"], 8011, 60, 60, 1, "n", 1)
        run("north0", "load", "calls/rows", self.hosts["west2"], 8013, 150, 150, 1, "n", 1)
        run("east0", "load", "calls/rows", self.hosts["east2"], 8016, 20, 20, 1, "p", 1)
        for client, name, rate in (
            ("east0", "shop", 70),
            ("east0", "till", 40),
            ("north0", "plain", 70),
            (AGENTLESS, "decoy-east", 15),  # neighbours' calls, which nothing drives
            (OWNERLESS, "decoy-north", 15),
        ):
            host, port, _ = self.services[name]
            run(client, "load", "calls/rows", self.hosts[host], port, rate, rate, 1, "n", 1)
        for name in (WATCHED, RULED_OUT):
            run("west0", "load", "calls/rows", self.hosts["west1"], self.services[name][1], 25, 25, 1, "n", 1)
        for s in SITES:
            run(
                f"{s}0",
                "load",
                "calls/rows",
                self.hosts[f"{s}1"],
                8001,
                LOAD[s][0] * scale,
                LOAD[s][1] * scale,
                LOAD[s][2],
                HOW[s][0],
                1,
            )
            run(f"{s}0", "load", "calls/rows", self.hosts[f"{s}1"], 8003, 50, 50, 1, HOW[s][4], 1)
            # A neighbour of mid, which is no service.
            run(f"{s}2", "load", "calls/rows", self.hosts[f"{s}3"], 8008, 30, 30, 1, HOW[s][1], 1)

    def start_clients(self, scale: float) -> None:
        def repeat(pause: float, step: Callable[..., None], *arguments: Any) -> None:
            while self.running:
                step(*arguments)
                time.sleep(pause)

        jobs = [(1, self.relabel), (1, self.set_budget), (2, monitor, self)] + [
            (p, f, s) for s in SITES for p, f in ((0, self.witness), (4, self.query), (30, self.count))
        ]
        jobs += [
            (p / scale, f, c)
            for c in self.role("controller")
            for p, f in ((0.15, self.read_https), (0.8, self.read_cli))
        ]
        jobs += [(0.6, self.read_status, c) for c in self.role("controller")]
        if self.exporters.exporters:
            jobs += [(0.25, self.exporters.send), (0.25, self.router.send)]
            jobs += [(1, self.exporters.read_drops, c) for c in self.role("collector")]
        adopted = [name for name, (host, _, _) in self.services.items() if host in JOINED]
        self.unlisted = {*JOINED, *adopted, *NEWCOMERS, *NEW_CALL}
        self.unsent = {s: [] for s in SITES}
        self.indexes, self.budget = {}, 1000
        self.threads = [threading.Thread(target=repeat, args=job, daemon=True) for job in jobs]
        for thread in self.threads:
            thread.start()

    def declare_agentless(self) -> None:
        with self.operating:
            for host in self.catalog["hosts"]:
                if not (host["name"] in self.hosts or host["name"].startswith("witness")):
                    host["agent"] = False
            json.dump(self.catalog, open("catalog.json", "w"))
            self.log("agentless", t=self.insist("catalog", "apply", "catalog.json"))

    def await_depends(self, seconds: float) -> None:
        deadline = time.time() + seconds
        while time.time() < deadline:
            if any(e["kind"] == "depends" for e in (self.https(self.leader, "map") or {}).get("edges", [])):
                return print(f"a depends edge after {time.time() - self.epoch:.0f} s", flush=True)
            time.sleep(2)

    def saw_map(self, via: str, controller: str, began: float, found: Json | None) -> None:
        ended = time.time()
        if not found:
            return
        text = json.dumps([found.get(k) or [] for k in CLAIMS], sort_keys=True)
        digest = hashlib.sha1(text.encode()).hexdigest()[:12]
        entries = found["catalog"]["services"] + found["catalog"]["hosts"]
        stamp = max(int(entry.get("labels", {}).get("stamp", 0)) for entry in entries)
        self.log(
            "read",
            via=via,
            node=controller,
            began=began,
            t=ended,
            version=found["version"],
            digest=digest,
            stamp=stamp,
            unlisted=[entry["name"] for entry in entries if entry["name"] in self.unlisted],
            published=found["published"],
        )
        self.versions.add(found["version"])
        if digest not in self.bodies:
            self.bodies.add(digest)
            json.dump(found, open(f"maps/{digest}.json", "w"))
        claims = found.get("edges", []) + found.get("removed", [])
        due = [c["experiment"] for c in claims + [e["waits"] for e in claims if e.get("waits")]]
        for experiment in due:
            if (controller, experiment) in self.tests:
                continue
            if not (test := self.https(controller, "test?experiment=" + experiment)):
                if self.last.code == 404:
                    self.log("no_test", node=controller, experiment=experiment, version=found["version"])
                break
            self.tests.add((controller, experiment))
            self.log("test", node=controller, test=test)
            due += test.get("rests_on", [])

    def read_https(self, controller: str) -> None:
        self.saw_map("https", controller, time.time(), self.https(controller, "map"))

    def read_cli(self, controller: str) -> None:
        """Reads with no memory of the highest version, which would hide a server's mistake."""
        self.saw_map(
            "cli",
            controller,
            time.time(),
            json.loads(self.cli("map", view=controller, state=None).stdout or "null"),
        )

    def read_status(self, controller: str) -> None:
        began, status = time.time(), self.https(controller, "status")
        if not status:
            return
        self.leader = status.get("leader") or self.leader
        self.log(
            "status",
            node=controller,
            began=began,
            version=status["map"].get("version", 0),
            leader=status.get("leader"),
            paused=status.get("policy", {}).get("paused", False),
            revision=int(status.get("settings_revision", 0)),
            limits=status.get("policy", {}).get("budget_ppm", {}),
            running=[s["name"] for s in status.get("sites", []) if s.get("running")],
            overruns=status.get("overruns", 0),
            problems=[
                f"{p['subject']}: {p['reason']}"
                for p in status.get("problems", [])
                if "5 ms" not in p["reason"]
            ],
        )

    def relabel(self) -> None:
        """Changes a label, which makes the leader publish."""
        with self.operating:
            self.stamp += 1
            self.catalog["services"][0]["labels"] = {"stamp": str(self.stamp)}
            json.dump(self.catalog, open("catalog.json", "w"))
            began = time.time()
            self.log(
                "change",
                began=began,
                stamp=self.stamp,
                ok=self.cli("catalog", "apply", "catalog.json", "--retire").returncode == 0,
            )

    def set_budget(self) -> None:
        """Writes a rising number where `status` shows it, as the budget of an idle service."""
        self.budget += 1
        began = time.time()
        self.log(
            "budget",
            began=began,
            ppm=self.budget,
            ok=self.cli("budget", "idle", f"{self.budget / 1e4:.4f}%").returncode == 0,
        )

    def witness(self, site: str) -> None:
        """Poses as an agent on one stream to a random collector, for 3 s or until it fails."""
        if site in self.closed_sites:
            return time.sleep(1)
        host, name = f"witness-{site}", random.choice(self.role("collector", site))
        keys = [open(f"cl/agents/{host}/{f}.pem", "rb").read() for f in ("authority", "key", "certificate")]
        options = [
            ("grpc.ssl_target_name_override", f"{name}.collector.ripplemap"),
            ("grpc.enable_http_proxy", 0),
            ("grpc.use_local_subchannel_pool", 1),
        ]
        outbox, inbox, unsent = queue.Queue(), queue.Queue(), self.unsent[site]
        with grpc.secure_channel(
            "{address}:{port}".format(**self.nodes[name]), grpc.ssl_channel_credentials(*keys), options
        ) as channel:
            stream = channel.stream_stream("/ripplemap.pb.Collector/Report")(iter(outbox.get, None))

            def listen() -> None:
                try:
                    for message in stream:
                        inbox.put(message)
                except grpc.RpcError:
                    inbox.put(None)

            threading.Thread(target=listen, daemon=True).start()
            try:
                for serial in range(1, 30):
                    if not unsent:
                        span = int(time.time() // 5)
                        self.indexes[site, span] = self.indexes.get((site, span), -1) + 1
                        unsent.append((span, self.indexes[site, span]))
                    batch = make_batch(host, *unsent[0])
                    outbox.put(b"\x08" + varint(serial) + b"\x12" + varint(len(batch)) + batch)
                    deadline = time.time() + 1
                    while (reply := inbox.get(timeout=max(0, deadline - time.time()))) is not None and reply[
                        :2
                    ] != bytes([8, serial]):
                        pass
                    if reply is None:
                        break
                    self.log("ack", site=site, node=name, batch=unsent.pop())
                    time.sleep(0.08)
            except queue.Empty:
                pass
            stream.cancel()
            outbox.put(None)
        time.sleep(0.05)

    def close_sites(self, *sites: str) -> None:
        """Stops their witnesses and exporters, and waits until queries should show all that those sent."""
        for site in sites:
            self.closed_sites.add(site)
            self.log("closed", site=site)
        time.sleep(45 if self.exporters.exporters else 8)  # a collector that was frozen has raised its delay

    def read_out(self, site: str) -> None:
        self.count(site, "2h")
        self.kill(self.role("collector", site)[0])  # all must be readable with a collector gone
        self.query(site)
        began = time.time()
        sh(f"{self.all_records(site, '2h')} > flows-{site}.jsonl || true")
        self.log("remaining", site=site, began=began, counts=count_records(f"cat flows-{site}.jsonl"))

    def all_records(self, site: str, age: str) -> str:
        return f"{self.command_line} flows query --all --from {age} --config cl/clients/operator/{site}.yaml"

    def count(self, site: str, age: str = "70s") -> None:
        self.log("shown", site=site, counts=count_records(self.all_records(site, age)))

    def query(self, site: str) -> None:
        began, answer, found = (
            time.time(),
            self.cli("flows", "query", "--from", "2h", "--host", f"witness-{site}", view=site),
            {},
        )
        if answer.returncode:
            return self.log("refused", site=site, why=answer.stderr[-200:])
        for port, value, span, index in re.findall(
            r'"src_port":(\d+).*?"duration_us":(\d+).*?"span":(\d+).*?"batch":(\d+)', answer.stdout
        ):
            found.setdefault((int(span), int(index)), []).append(int(port) if value == index else -1)
        runs = {}  # the intact batches of each span, as bits
        for (span, index), ports in found.items():
            if ports == list(range(1000, 1005)):
                runs[span] = runs.get(span, 0) | 1 << index
        self.log("query", site=site, began=began, intact=runs)
        if self.running:
            time.sleep(5 * (time.time() - began))

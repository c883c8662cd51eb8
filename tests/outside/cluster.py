"""A three-site cluster in network namespaces, and the ways to break it."""
import glob
import http.client
import json
import os
import random
import re
import ssl
import subprocess
import threading
import time
import uuid
from signal import SIGCONT
from typing import Any

import yaml

from disk import Disk
from exporters import SERVED_PORT, Exporters, list_exporter, plan_exporters
from flood import FLOODER
from history import Json
from joining import JOINED, RULED_OUT, WATCHED, adoption_rules, begin_join, finish_join
from monitoring import RULES
from router import AGENTLESS, AGENTLESS_ADDRESS, ROUTER, Router

SITES = {"east": 1, "west": 2, "north": 3}
HOW = {
    "east": "npnpn",
    "west": "pnpnu",
    "north": "ppupp",
}  # to front, mid, sink, db and cache: new, pooled or UDP
STALLED = re.compile("timers run too late|resting, since a stall")  # the machine's doing, and no fault's
BUDGETS = {"spared": 0, "frugal": 0.005}  # the shares that these keep to for the whole run
SHUT = "shut"  # a service that nothing runs, so each call to it is refused
OWNERLESS = "north4"  # its agent has `sensor: requests`, so it names no caller
SINKS = 45  # each front calls a new sink every 20 s, so that experiments never run out


def sh(command: str, text: str | None = None) -> None:
    subprocess.run(command, shell=True, check=True, input=text, text=True, stdout=subprocess.DEVNULL)


def family(pid: int) -> list[int]:
    try:
        children = [int(c) for f in glob.glob(f"/proc/{pid}/task/*/children") for c in open(f).read().split()]
    except OSError:
        children = []
    return [pid] + [p for c in children for p in family(c)]


class Cluster:
    def __init__(self, binary: str, collectors: list[str], round_trip: float) -> None:
        exporters, self.disks = plan_exporters(SITES), {}
        self.machines, self.gone, self.closed_sites = 0, set(), set()
        self.round_trip, self.command_line = round_trip, binary
        self.binary, self.history, self.lock = (
            binary,
            open("history.jsonl", "w", buffering=1),
            threading.RLock(),
        )
        self.cpus = cpus = sorted(os.sched_getaffinity(0))
        self.traffic_cpus = cpus[: 3 if len(cpus) >= 8 else 1]
        os.sched_setaffinity(0, cpus[len(self.traffic_cpus):])
        self.uptimes, self.procs, self.traffic, self.bodies, self.tests, self.versions = (
            {},
            {},
            [],
            set(),
            set(),
            set(),
        )
        self.last = threading.local()  # the status of this thread's last HTTPS call
        self.running, self.operating, self.leader, self.stamp = True, threading.RLock(), "controller-1", 0
        self.hosts = {f"{s}{i}": f"10.{n}.8.{i + 1}" for s, n in SITES.items() for i in range(4)}
        self.hosts[OWNERLESS] = "10.3.8.5"
        self.addresses = self.hosts | {AGENTLESS: AGENTLESS_ADDRESS}  # `hosts` has only those with agents
        # host, port, [(callee, chance, how, whether it waits)]
        self.services = {
            "db": ("east3", 8500, []),
            "idle": ("north0", 8009, []),
            "talk": ("north2", 8010, [("sink-north-0", 1, "p", 1)]),
            "quiet": ("west0", 8006, [("db", 1, "n", 1), ("cache-north", 1, "p", 1)]),
            "spared": ("west3", 8011, [("db", 1, "n", 1)]),
            "patron": ("west2", 8013, [("frugal", 1, "n", 1)]),
            "frugal": ("north2", 8012, []),
            WATCHED: ("west1", 8014, []),
            RULED_OUT: ("west1", 8015, []),
            "hopeful": ("east2", 8016, [(SHUT, 1, "n", 0)]),
            SHUT: ("west3", 8017, []),
            "shop": ("east2", 8018, [("managed", 1, "n", 1)]),
            "till": ("east3", 8019, [("managed", 1, "p", 1)]),
            "managed": (AGENTLESS, 8600, [("ldap", 1, "n", 1)]),
            "ldap": ("east0", 8022, []),
            "plain": (OWNERLESS, 8023, [("driven", 1, "n", 1)]),
            "driven": ("north3", 8024, []),
        }
        for s, (_, to_mid, to_sink, to_db, to_cache) in HOW.items():
            self.services |= {
                f"front-{s}": (f"{s}1", 8001, [(f"mid-{s}", 1, to_mid, 1), (f"sink-{s}-0", 1, to_sink, 1)]),
                f"mid-{s}": (f"{s}2", 8002, [("db", 0.5, to_db, 1), (f"audit-{s}", 0.2, to_mid, 0)]),
                f"side-{s}": (f"{s}1", 8003, [(f"cache-{s}", 1, to_cache, 1), (f"gone-{s}", 1, "n", 1)]),
                f"gone-{s}": (f"{s}2", 8005, []),
                f"cache-{s}": (f"{s}1", 8004, []),
                f"audit-{s}": (f"{s}0", 8007, []),
                f"decoy-{s}": (f"{s}3", 8008, []),
            }
            self.services |= {f"sink-{s}-{k}": (f"{s}3", 9000 + k, []) for k in range(SINKS)}
        listed = {h: a for h, a in self.addresses.items() if h not in JOINED}
        self.catalog = {
            "hosts": [{"name": h, "site": h[:-1], "addresses": [a]} for h, a in listed.items()]
            + [{"name": f"witness-{s}", "site": s, "addresses": [f"10.{n}.9.1"]} for s, n in SITES.items()],
            "services": [
                {"name": n, "port": p, "hosts": [h]} for n, (h, p, _) in self.services.items() if h in listed
            ],
        }
        for e in exporters:
            self.catalog["hosts"].append({"name": e.host, "site": e.site, "addresses": [e.address]})
            self.catalog["services"].append({"name": f"on-{e.host}", "port": SERVED_PORT, "hosts": [e.host]})
        self.catalog["hosts"].append({"name": "flooder", "site": "east", "addresses": [FLOODER]})
        self.catalog |= {"adopt": adoption_rules(self.services), "never": RULES}
        json.dump(self.catalog, open("catalog.json", "w"))

        def at(*ends: Any) -> str:
            return ",".join(f"{s}=10.{n}.0.{e}" for s, n in SITES.items() for e in ends)

        sh(
            f"{binary} init --catalog catalog.json --out cl --metrics-address 0.0.0.0 --etcd"
            f" {at(1)} --controller {at(1)} --collector {at(*collectors)} --detector {at(21, 22)}"
        )
        # Running nodes must let go of a disk that loses power, so their mounts follow these.
        sh("mount --make-rshared /; mkdir images; mount -t tmpfs none images")
        self.nodes = {}
        self.read_nodes()
        self.nodes |= {
            h: {"role": "agent", "site": h[:-1], "address": a, "port": 7399} for h, a in self.hosts.items()
        }
        self.tls = ssl.create_default_context(cafile="cl/clients/operator/authority.pem")
        self.token = open("cl/clients/operator/operator.token").read().strip()
        sh(
            "mount -t tmpfs none /run; mount -t tmpfs none /dev/shm; mkdir logs maps calls disks boots; mount"
            " -t tmpfs none calls; ip link set lo up; ip addr add 10.9.0.1/32 dev lo; echo 1 >"
            " /proc/sys/net/ipv4/ip_forward; nft 'add table ip cut; add chain ip cut f {type filter hook"
            " forward priority 0;}; add chain ip cut o {type filter hook output priority 0;}'"
        )
        for address in {n["address"] for n in self.nodes.values()} | {AGENTLESS_ADDRESS}:
            self.add_machine(address)
        senders = [ROUTER, FLOODER, *(e.address for e in exporters)]
        sh("ip -b -", "".join(f"addr add {address}/32 dev lo\n" for address in senders))
        self.exporters, self.router = Exporters(self, exporters), Router(self)
        list_exporter(self, self.role("collector", "east")[0], address=FLOODER)
        config = yaml.safe_load(open(path := f"cl/agents/{OWNERLESS}/config.yaml"))
        config["agent"]["sensor"] = "requests"
        yaml.safe_dump(config, open(path, "w"))
        if round_trip:  # only between nodes, since the judge would take a slow call for a held one
            self.links()
            subprocess.Popen(["chrt", "--fifo", "1", "./wan", "links"])  # or busy nodes cut every link
            time.sleep(0.5)
            sh(
                "ip link set wan txqueuelen 10000 up; ip route add default dev wan table 100; ip rule add iif"
                " wan lookup main pref 10;"
                + "".join(
                    f"ip rule add from 10.{a}.0.0/24 to 10.{b}.0.0/24 lookup 100 pref 20;"
                    for a in SITES.values()
                    for b in SITES.values()
                    if a != b
                )
            )
        self.start(*(name for name in self.nodes if name not in JOINED))
        for step in (begin_join, finish_join):
            for host in JOINED:
                step(self, host)

    def read_nodes(self) -> list[str]:
        """Gives a disk to each node that `init` has added, and returns their names."""
        described = yaml.safe_load(open("cl/cluster.yaml"))["nodes"]
        new = {n["name"]: n for n in described if n["name"] not in self.nodes.keys() - self.gone}
        for name in new:
            self.disks[name] = Disk(f"images/{uuid.uuid4()}", self.disk(name))
        self.nodes = self.nodes | new  # other threads are reading the old one
        self.gone = self.gone - new.keys()  # a removed node's name is used again
        self.write_views()
        return list(new)

    def write_views(self) -> None:
        """Writes a client's config for each controller alone, and for each site's collectors."""
        config = yaml.safe_load(open("cl/clients/operator/config.yaml"))
        views = {c["name"]: {"controllers": [c]} for c in config["controllers"]}
        # A query fails if a controller knows of a site that the config lacks, and `--partial` would also
        # hide losses.
        # This is the lab's router, where nothing listens.
        nobody = [config["controllers"][0] | {"address": "10.9.0.1:7440"}]
        views |= {
            s: {"controllers": nobody, "collectors": [c for c in config["collectors"] if c["site"] == s]}
            for s in SITES
        }
        for name, view in views.items():
            yaml.safe_dump(config | view, open(f"cl/clients/operator/{name}.yaml", "w"))

    def add_machine(self, a: str) -> None:
        self.machines = i = self.machines + 1
        sh(
            "ip -b -",
            (
                f"netns add {a}\nlink add v{i} address 02:00:00:00:00:01 up type veth peer eth0 address"
                f" 02:00:00:00:00:02 netns {a}\nroute add {a} dev v{i} src 10.9.0.1\nneigh add {a} lladdr"
                f" 02:00:00:00:00:02 dev v{i}\n"
            ),
        )
        sh(
            f"ip -n {a} -b -",
            (
                f"link set lo up\nlink set eth0 up\naddr add {a}/32 dev eth0\nroute add default via"
                " 10.9.0.1 dev eth0 onlink\nneigh add 10.9.0.1 lladdr 02:00:00:00:00:01 dev eth0\n"
            ),
        )

    def log(self, kind: str, **fields: Any) -> None:
        with self.lock:
            self.history.write(json.dumps({"kind": kind, "t": time.time(), **fields}) + "\n")

    def role(self, role: str, site: str | None = None) -> list[str]:
        found = [n for n, v in self.nodes.items() if v["role"] == role and site in (None, v["site"])]
        return [n for n in found if n not in self.gone]

    def is_agent(self, name: str) -> bool:
        return self.nodes[name]["role"] == "agent"

    def disk(self, name: str) -> str:
        return f"cl/nodes/{name}/data"

    def links(self, **slow: tuple[float, float]) -> None:
        """east=(MS, MBIT) gives that site's links another round trip and rate."""

        def of(a: Any, b: Any) -> tuple[float, float]:
            return slow.get(a) or slow.get(b) or (self.round_trip, 1000)

        open("links", "w").write(
            "".join(
                f"{i} {j} {of(a, b)[0] / 2} {of(a, b)[1]}\n"
                for a, i in SITES.items()
                for b, j in SITES.items()
            )
        )

    def slow_disk(self, milliseconds: int, *names: str) -> None:
        for n in names:
            open(f"disks/{n}.ms", "w").write(str(milliseconds))

    def spawn(self, address: str, command: list[Any], log: str) -> subprocess.Popen:
        return subprocess.Popen(
            ["nsenter", f"--net=/run/netns/{address}", *map(str, command)],
            stdout=open(log, "a"),
            stderr=subprocess.STDOUT,
        )

    def start(self, *names: str) -> None:
        for n in names:
            folder, address, own = "agents" if self.is_agent(n) else "nodes", self.nodes[n]["address"], []
            if folder == "nodes":  # each machine has a boot ID and an uptime of its own
                if address not in self.uptimes:
                    self.boot(address, uptime=random.uniform(100, 1e7))
                own = [
                    "unshare",
                    "-mT",
                    "--propagation=slave",
                    *[f"--{c}={self.uptimes[address]}" for c in ("boottime", "monotonic")],
                    "--fork",
                    "sh",
                    "-c",
                    f'mount --bind boots/{address} /proc/sys/kernel/random/boot_id && exec "$@"',
                    "-",
                    "./slowsync",
                    f"disks/{n}.ms",
                ]
            self.log("start", node=n)
            self.procs[n] = self.spawn(
                address, [*own, self.binary, "serve", f"cl/{folder}/{n}/config.yaml"], f"logs/{n}.log"
            )

    def boot(self, address: str, uptime: float) -> None:
        self.uptimes[address] = int(uptime - time.monotonic())
        open(f"boots/{address}", "w").write(f"{uuid.uuid4()}\n")

    def reboot(self, *names: str) -> None:
        """These stopped nodes lose their unsynced writes, and get new boot IDs and steady clocks."""
        for n in names:
            self.disks[n].lose_power()
            self.boot(self.nodes[n]["address"], uptime=8)

    def sync(self, *names: str) -> None:
        """Keeps a later power cut from undoing what a fault did to these nodes' files."""
        for n in names:
            self.disks[n].sync()

    def signal(self, number: int, *names: str) -> None:
        """Signals each node's processes. Only a kill also goes to its `unshare`."""
        self.log("signal", number=number, nodes=names)
        for pid in [
            p for n in names for p in family(self.procs[n].pid)[not self.is_agent(n) and number != 9:]
        ]:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    def kill(self, *names: str, how: int = 9) -> None:
        pids = [p for n in names for p in family(self.procs[n].pid)]
        self.signal(how, *names)
        for n in names:
            self.procs.pop(n).wait()
        for pid in pids:  # orphans come to process 1, which this is
            try:
                os.waitpid(pid, 0)
            except ChildProcessError:
                pass

    def cut(self, sources: list[str], targets: list[str], both: bool = True, match: str = "") -> None:
        a, b = ("{" + ",".join({self.nodes[n]["address"] for n in side}) + "}" for side in (sources, targets))
        sh(
            "nft -f -",
            f"add rule ip cut f ip saddr {a} ip daddr {b} {match} drop\n"
            + both * f"add rule ip cut f ip saddr {b} ip daddr {a} drop\n",
        )

    def heal(self) -> None:
        sh("nft flush table ip cut")

    def mend(self) -> None:
        """Undoes what a fault that was abandoned may have left behind."""
        self.heal()
        self.signal(SIGCONT, *self.procs)
        self.start(*self.nodes.keys() - self.procs.keys() - self.gone)

    def insist(self, *arguments: Any, view: str = "config") -> float:
        """Repeats a command until it is confirmed, and returns the time of that."""
        self.answer(*arguments, view=view)
        return time.time()

    def answer(self, *arguments: Any, view: str = "config") -> str:
        deadline = time.time() + 60
        while (answer := self.cli(*arguments, view=view)).returncode:
            if time.time() > deadline:
                raise TimeoutError(f"{arguments} was refused for a minute: {answer.stderr}")
        return answer.stdout

    def cli(
        self, *arguments: Any, view: str = "config", state: str | None = "state"
    ) -> subprocess.CompletedProcess:
        try:
            return subprocess.run(
                [self.command_line, *arguments, "--config", f"cl/clients/operator/{view}.yaml"],
                capture_output=True,
                text=True,
                timeout=200,
                env=os.environ | {"XDG_STATE_HOME": os.path.abspath(state) if state else "/dev/null"},
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(arguments, 1, "", "timed out")

    def connect(self, controller: str) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(
            self.nodes[controller]["address"], 7442, timeout=4, context=self.tls
        )

    def https(self, controller: str, path: str, method: str = "GET") -> Json | None:
        return json.loads(self.fetch(controller, path, method) or "null")

    def fetch(self, controller: str, path: str, method: str = "GET") -> str | None:
        link, self.last.code = self.connect(controller), 0
        try:
            link.request(method, "/api/v1/" + path, headers={"Authorization": "Bearer " + self.token})
            reply = link.getresponse()
            self.last.code = reply.status
            return reply.read().decode() if reply.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            link.close()

    def sick(self, name: str) -> str | bool:
        try:
            link = http.client.HTTPConnection(
                self.nodes[name]["address"], self.nodes[name]["port"] + 1, timeout=1
            )
            link.request("GET", "/healthz")
            reply = link.getresponse()
            return reply.status != 200 and reply.read().decode().strip()
        except (OSError, http.client.HTTPException) as error:
            return str(error)

    def unwell(self) -> dict[str, str]:
        problems = {
            name: why
            for name in self.nodes.keys() - self.gone
            if (why := self.sick(name)) and not all(map(STALLED.search, why.splitlines()))
        }
        status = self.https("controller-1", "status") or {}
        if not status.get("leader"):
            problems["leader"] = "none"
        return problems | {
            p["subject"]: p["reason"] for p in status.get("problems", []) if "catching up" in p["reason"]
        }

    def settle(self, limit: float = 60) -> tuple[float, dict[str, str]]:
        """An agent that has lost its counts must wait for a minute, which begins before it first says so."""
        began, waiting = time.time(), {}
        while problems := self.unwell():
            now = time.time()
            waiting = {n: now for n, why in problems.items() if "waiting out a minute" in why} | waiting
            if any(now > (waiting[n] + 61 if n in waiting else began + limit) for n in problems):
                break
            for name in [n for n, p in self.procs.items() if p.poll() is not None]:
                self.log("crash", node=name, code=self.procs[name].returncode)
                self.start(name)  # as systemd would
            time.sleep(0.25)
        return time.time() - began, problems

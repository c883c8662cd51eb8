"""Kills the collector that takes flow exports, while the catalog changes and flows wait.

scripts/sanitize also runs this on programs that are built with ASan. Each step waits for a sign that the last
one is done, so a slow machine only makes it longer.
"""

import collections
import json
import os
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
import unittest
import urllib.request
import uuid
from collections.abc import Callable
from pathlib import Path

import yaml

RIPPLEMAP = Path(os.environ.get("BIN_DIR", Path(__file__).resolve().parents[2] / "build/bin")) / "ripplemap"
PATIENCE = 240  # seconds, for each step
COLLECTORS = {f"collector-{n}": f"127.0.1.{n}" for n in (1, 2, 3)}
TAKER, PORT = "collector-1", 4739
APP, DB, UNLISTED = "10.20.0.1", "10.20.0.2", "10.30.0.1"
CATALOG = f"host,site,address,service,port\napp,main,{APP},front,8080\ndb,main,{DB},back,5432\n"
# Addresses, ports, protocol, TCP flags, start and end, each with its length.
FIELDS = (8, 4, 12, 4, 7, 2, 11, 2, 4, 1, 6, 1, 152, 8, 153, 8)
RECORD = struct.Struct(">4s4sHHBBQQ")
WHOLE_CONNECTION = 0x1B  # SYN, ACK, PSH and FIN


class Exporter:
    """Sends IPFIX. Each connection has a client's port of its own."""

    def __init__(self, link: socket.socket) -> None:
        self.link = link
        self.sequence = 0
        self.port = 33000

    def send(self, set_id: int, content: bytes) -> None:
        head = struct.pack(">HHIII", 10, 20 + len(content), int(time.time()), self.sequence, 0)
        message = head + struct.pack(">HH", set_id, 4 + len(content)) + content
        self.link.sendto(message, (COLLECTORS[TAKER], PORT))

    def define(self, template: int) -> None:
        self.send(2, struct.pack(f">{2 + len(FIELDS)}H", template, len(FIELDS) // 2, *FIELDS))

    def call(
        self, count: int, unlisted: bool = False, lead_ms: int = 0, age: int = 1, template: int = 256
    ) -> set[int]:
        """Exports both directions of some connections, and returns their clients' ports."""
        client, server = map(socket.inet_aton, (DB, UNLISTED) if unlisted else (APP, DB))
        served = 49042 if unlisted else 5432
        start = int((time.time() - age) * 1000)
        ports = range(self.port, self.port + count)
        for port in ports:
            directions = (((client, server, port, served), 0), ((server, client, served, port), lead_ms))
            rows = [
                RECORD.pack(*ends, socket.IPPROTO_TCP, WHOLE_CONNECTION, start + lead, start + 9)
                for ends, lead in directions
            ]
            self.send(template, b"".join(rows))
            self.sequence += len(rows)
        self.port += count
        return set(ports)


class KillsTest(unittest.TestCase):
    def setUp(self) -> None:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.exporter = Exporter(self.enterContext(socket.socket(type=socket.SOCK_DGRAM)))
        self.exporter.link.bind(("127.0.0.1", 0))
        self.catalog = CATALOG + "".join(f"web-{n},main,10.20.1.{n},web{n},80\n" for n in range(1, 31))
        (self.folder / "catalog.csv").write_text(self.catalog)
        init = [f"--{role}=main=127.0.1.4" for role in ("etcd", "controller", "detector")]
        for name, address in COLLECTORS.items():
            init += [f"--collector=main={address}", f"--machine={address}={name}"]
        self.assertIsNotNone(self.command("init", "--catalog=catalog.csv", *init))
        for name, address in COLLECTORS.items():
            config = yaml.safe_load((self.node(name) / "config.yaml").read_text())
            config["metrics_listen"] = f"{address}:7421"
            config["collector"]["restore_after_seconds"] = 15
            if name == TAKER:
                exporters = [{"address": "127.0.0.1", "hosts": ["db"], "delay_seconds": 20}]
                config["collector"]["flow_exports"] = {"listen": f"{address}:{PORT}", "exporters": exporters}
            (self.node(name) / "config.yaml").write_text(yaml.safe_dump(config))
        for name in ("etcd-1", "controller-1", "detector-1", *COLLECTORS):
            self.start(name)

    def node(self, name: str) -> Path:
        return self.folder / "ripplemap-cluster/nodes" / name

    def start(self, name: str) -> None:
        """Each has a boot ID of its own, as on a machine of its own."""
        boot = self.folder / f"{name}.boot"
        if not boot.exists():
            boot.write_text(f"{uuid.uuid4()}\n")
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        serve = [RIPPLEMAP, "serve", self.node(name) / "config.yaml"]
        command = ["unshare", "--mount", "sh", "-c", script, boot, *serve]
        with (self.folder / f"{name}.log").open("a") as log:
            self.nodes[name] = self.enterContext(subprocess.Popen(command, stdout=log, stderr=log))
        self.addCleanup(self.nodes[name].kill)

    def kill_taker(self) -> None:
        self.check_alive()
        taker = self.nodes.pop(TAKER)
        taker.kill()
        taker.wait()

    def check_alive(self) -> None:
        for name, process in self.nodes.items():
            if process.poll() is not None:
                self.fail(f"{name} has died:\n" + (self.folder / f"{name}.log").read_text()[-8000:])

    def command(self, *arguments: str) -> str | None:
        """Gives its output, if it succeeds."""
        env = os.environ | {"XDG_STATE_HOME": str(self.folder / "state")}
        result = subprocess.run(
            [RIPPLEMAP, *arguments], cwd=self.folder, env=env, capture_output=True, text=True, check=False
        )
        self.assertNotIn("Sanitizer", result.stderr)
        return result.stdout if result.returncode == 0 else None

    def await_that(self, what: str, holds: Callable[[], object]) -> None:
        deadline = time.monotonic() + PATIENCE
        while not holds():
            self.check_alive()
            if time.monotonic() > deadline:
                logs = [log.name + "\n" + log.read_text()[-3000:] for log in self.folder.glob("coll*.log")]
                self.fail(f"expected that {what}\n" + "\n".join(logs))
            time.sleep(0.5)

    def is_ready(self) -> bool:
        """Whether the taker listens, and all records have two copies."""
        try:
            for address in COLLECTORS.values():
                urllib.request.urlopen(f"http://{address}:7421/healthz", timeout=PATIENCE).close()
        except OSError:
            return False
        return f":{PORT:04X} " in Path("/proc/net/udp").read_text()

    def listed(self) -> collections.Counter[int]:
        lines = (self.command("flows", "query", "--from=1h", "--all") or "").splitlines()
        return collections.Counter(
            record["src_port"] for record in map(json.loads, lines) if record["kind"] == "connection"
        )

    def await_listed(self, ports: set[int]) -> None:
        self.await_that(f"the ports {sorted(ports)} are listed", lambda: ports <= self.listed().keys())

    def await_stored(self) -> None:
        """A very late flow is judged at once, but only when the last one's piece has two copies."""
        for _ in range(2):
            self.await_listed(self.exporter.call(1, age=600))
        self.await_that("the collectors are healthy", self.is_ready)

    def change_catalog(self) -> None:
        number = self.catalog.count("\n")
        self.catalog += f"db,main,{DB},extra{number},{7000 + number}\n"
        (self.folder / "catalog.csv").write_text(self.catalog)
        apply = ("catalog", "apply", "catalog.csv")
        self.await_that("the catalog is applied", lambda: self.command(*apply) is not None)

    def test_every_stored_export_is_listed_once(self) -> None:
        self.await_that("the collectors are healthy", self.is_ready)
        self.exporter.define(256)
        sent = self.exporter.call(1, unlisted=True, lead_ms=3, age=20)  # only this shows which end serves
        self.await_listed(sent)

        for loses_disk in (False, True):
            self.change_catalog()
            sent |= self.exporter.call(20) | self.exporter.call(1, unlisted=True)
            template = 300 + loses_disk
            sent |= self.exporter.call(20, template=template)
            self.await_stored()
            self.kill_taker()
            if loses_disk:
                shutil.rmtree(self.node(TAKER) / "data")
            self.start(TAKER)
            self.await_that("the collectors are healthy", self.is_ready)
            for defined in (256, template):
                self.exporter.define(defined)

        self.change_catalog()
        sent |= self.exporter.call(20) | self.exporter.call(1, unlisted=True)
        self.await_stored()
        self.kill_taker()
        self.await_listed(sent)
        self.assertEqual({port: count for port, count in self.listed().items() if count > 1}, {})
        self.check_alive()


if __name__ == "__main__":
    if os.getpid() != 1:
        # Its own loopback, and no process outlasts it.
        user = ["--map-root-user"] if os.geteuid() != 0 else []
        own = ["--net", "--pid", "--kill-child", "--mount-proc"]
        os.execvp("unshare", ["unshare", *user, *own, sys.executable, "-B", *sys.argv])
    unittest.main()

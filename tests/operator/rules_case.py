"""Four hosts, a container and some outsiders, on which tests load a perimeter's rules. Needs root."""

import json
import subprocess
import tempfile
import unittest
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from programs import RIPPLEMAP
from rules_lab import Call, Lab

PORTS = (80, 81)
HOSTS = {f"h{i}": [f"10.9.0.{i}", f"fd00::{i}"] for i in range(1, 5)}
UNLISTED = {f"h{i}": [f"10.9.0.10{i}", f"fd00::10{i}"] for i in range(1, 5)}
OUTSIDERS = ["10.9.0.50", "fd00::50", "10.9.0.51", "fd00::51"]
STRANGERS = ["10.9.0.66", "fd00::66"]
BOX, BOX_HOST, BOX_PORT = "172.17.0.2", "h1", 82
SHARED = "10.96.0.10"
LISTED = [BOX, *(address for addresses in HOSTS.values() for address in addresses)]
HOST_OF = {BOX: BOX_HOST} | {a: host for host in HOSTS for a in HOSTS[host] + UNLISTED[host]}

Json = dict[str, Any]


class RulesCase(unittest.TestCase):
    one_file = False  # the hosts inside share a file where they can; or else each host gets its own
    sharers: Sequence[str] = ()

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.lab = lab = self.enterContext(Lab())
        for host in HOSTS:
            lab.add(host, HOSTS[host] + UNLISTED[host])
        lab.add("outside", OUTSIDERS + STRANGERS)
        lab.add("box", [BOX], parent=BOX_HOST)
        lab.run(BOX_HOST, "ip addr add 172.17.0.1/24 dev to-box; echo 1 > /proc/sys/net/ipv4/ip_forward")
        lab.run("box", "ip route add default via 172.17.0.1")
        for name in {*HOSTS, "outside"} - {BOX_HOST}:
            lab.run(name, f"ip route add {BOX} via {HOSTS[BOX_HOST][0]}")
        lab.listen([*PORTS, BOX_PORT])

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [RIPPLEMAP, "perimeter", *arguments, f"--map={self.folder}/map.json"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        self.assertIn(result.returncode, (0, 3), result.stderr)
        return result

    def ask(self, *arguments: str) -> str:
        return self.run_command(*arguments).stdout

    def answer(self, *arguments: str) -> Json:
        found: Json = json.loads(self.ask(*arguments, "--format=json"))
        return found

    def hosts_clash(self, perimeter: list[str]) -> bool:
        """Whether docs/perimeters.md says that they can't share a file. No other refusal is accepted."""
        services = json.loads((self.folder / "map.json").read_text())["catalog"]["services"]
        hosts = {host for service in services if service["name"] in perimeter for host in service["hosts"]}
        needs = set()
        owners: dict[tuple[int, str], set[str]] = {}
        for host in hosts:
            here = [service for service in services if host in service["hosts"]]
            boxes = set()
            for name, listener in ((s["name"], one) for s in here for one in s.get("listeners", [])):
                if listener.get("address") == BOX and name in perimeter:
                    boxes.add(name)
                for protocol in ("TCP", "UDP"):
                    if "address" not in listener and listener.get("protocol", "BOTH") in (protocol, "BOTH"):
                        owners.setdefault((listener["port"], protocol), set()).add(name)
            sealed = "--egress" in perimeter and all(service["name"] in perimeter for service in here)
            needs.add((sealed, frozenset(boxes)))
        return len(needs) > 1 or any(len(names) > 1 and names & set(perimeter) for names in owners.values())

    def apply(self, perimeter: list[str]) -> None:
        command = [RIPPLEMAP, "perimeter", *perimeter, "--format=nftables", f"--map={self.folder}/map.json"]
        self.sharers = ()
        if self.one_file and self.hosts_clash(perimeter):
            self.assertIn(b"can't share", subprocess.run(command, capture_output=True).stderr)
        elif self.one_file:
            self.sharers = self.answer(*(word for word in perimeter if word != "--trial"))["hosts"]
        for host in HOSTS:
            chosen = [] if host in self.sharers else [f"--host={host}"]
            written = self.run_command(*perimeter, *chosen, "--accept=all", "--format=nftables")
            self.assertEqual(written.returncode, 0, written.stderr)
            self.lab.run(host, "nft -f -", written.stdout)

    def list_rules(self, options: str = "") -> Path:
        """Saves the rules in force, and checks that nft can load its listing again."""
        listings = [self.lab.run(host, f"nft {options} list ruleset") for host in HOSTS]
        self.lab.run("switch", "nft --check -f -", listings[0])
        (self.folder / "listed.nft").write_text("".join(listings))
        return self.folder / "listed.nft"

    def check_dry_run(self, perimeter: list[str], passed: dict[Call, bool],
                      shared: Sequence[str] = ()) -> None:
        for udp in (False, True):
            calls = [call for call in passed if call.udp == udp and call.server in (*LISTED, *shared)]
            flows = [{"src": c.client, "src_port": 40000, "dst": c.server, "dst_port": c.port,
                      "protocol": "udp" if udp else "tcp"} for c in calls]
            (self.folder / "flows").write_text("\n".join(map(json.dumps, flows)))
            if not calls:
                continue
            run = self.answer(*perimeter, f"--flows={self.folder}/flows")["dry_run"]
            self.assertEqual(run["unknown"], [])
            rows = run["blocked"]
            said = {Call(row["client_address"], row["server_address"], row["port"], udp) for row in rows}
            self.assertEqual(said, {call for call in calls if not passed[call]})

    def save(self, *listeners: Json, families: int = 2, **lists: list[Any]) -> None:
        services = [{"name": "s", "hosts": ["h1"], "listeners": listeners},
                    {"name": "vault", "hosts": ["h2"], "port": PORTS[1]}]
        hosts = [{"name": name, "addresses": HOSTS[name][:families]} for name in HOSTS]
        found: Json = {"edges": [], "catalog": {"hosts": hosts, "services": services}, **lists}
        (self.folder / "map.json").write_text(json.dumps(found))

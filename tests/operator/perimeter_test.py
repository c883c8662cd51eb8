"""Draws a perimeter from the map of a running mesh, and applies it there. Needs root."""

import json
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any

from programs import RIPPLEMAP, RIPPLEMESH, ROOT

sys.path.append(str(ROOT / "tests/stack"))
from progress import blame_stalls_or_fail  # noqa: E402

MESH = ROOT / "tests/operator/perimeter_mesh.json"
PERIMETER = ["perimeter", "payments", "ledger", "--egress", "--accept=young"]
PATIENCE_S = 300  # for the proofs
LONGEST_RUN_S = 2 * PATIENCE_S
ENFORCED_S = 8
CONNECT = "import socket, sys; print(socket.socket().connect_ex((sys.argv[1], int(sys.argv[2]))) == 0)"
# From a host, to a host and port: calls that the mesh never makes.
NEW_CALLS = [("edge", "pay2", 8003), ("batch", "pay1", 8002), ("pay1", "app", 8001)]
# Sends one of those on to another port, as a container's published port does.
FORWARDING = """table ip forwarding {{
  chain published {{
    type nat hook prerouting priority dstnat
    ip saddr {edge} tcp dport 8003 redirect to :9003
  }}
}}"""
LISTEN = "import signal, socket; s = socket.create_server(('', 9003)); print(flush=True); signal.pause()"


class PerimeterTest(unittest.TestCase):
    def setUp(self) -> None:
        self.out = Path(self.enterContext(tempfile.TemporaryDirectory()))
        command = [RIPPLEMESH, "run", str(MESH), f"--seconds={LONGEST_RUN_S}", f"--out={self.out}"]
        self.mesh = self.enterContext(subprocess.Popen(command))
        self.addCleanup(self.mesh.terminate)

    def run_in(self, node: str, *command: str, stdin: str = "", exit_code: int = 0) -> str:
        full = [RIPPLEMESH, "exec", str(self.out), node, "--", *command]
        result = subprocess.run(full, input=stdin, capture_output=True, text=True, check=False)
        self.assertEqual(result.returncode, exit_code, result.stderr + result.stdout)
        return result.stdout

    def ask(self, *arguments: str, exit_code: int = 0) -> str:
        config = f"--config={self.out}/cluster/clients/operator/config.yaml"
        return self.run_in("rm-controller-1", RIPPLEMAP, *arguments, config, exit_code=exit_code)

    def await_map(self) -> dict[str, Any]:
        """Returns the first map that has the two calls across the perimeter, unless stalls forbid them."""
        file = self.out / "map.json"
        deadline = time.monotonic() + PATIENCE_S
        while self.mesh.poll() is None:
            found: dict[str, Any] = json.loads(file.read_text()) if file.exists() else {"edges": []}
            calls = {(edge["from"], edge["to"]) for edge in found["edges"] if edge["kind"] == "calls"}
            if calls >= {("orders", "payments"), ("payments", "audit")}:
                return found
            if time.monotonic() > deadline:
                blame_stalls_or_fail("the two calls across the perimeter", self.out / "logs", PATIENCE_S)
                return found
            time.sleep(0.5)
        self.fail("the run ended before the calls were mapped")

    def forward_a_port(self, addresses: dict[str, str]) -> None:
        command = [RIPPLEMESH, "exec", str(self.out), "pay2", "--", sys.executable, "-c", LISTEN]
        server = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE))
        self.addCleanup(self.mesh.terminate)  # which ends the server
        assert server.stdout is not None
        server.stdout.readline()
        self.run_in("pay2", "nft", "-f", "-", stdin=FORWARDING.format_map(addresses))

    def dry_run(self, *options: str, exit_code: int) -> set[tuple[str, str]]:
        answer = json.loads(self.ask(*PERIMETER, "--dry-run", "--format=json", *options, exit_code=exit_code))
        self.assertGreater(int(answer["dry_run"]["guarded_connections"]), 0)
        return {(blocked["client"], blocked["service"]) for blocked in answer["dry_run"]["blocked"]}

    def test_rules_break_no_real_call_and_block_new_ones(self) -> None:
        addresses = {host["name"]: host["addresses"][0] for host in self.await_map()["catalog"]["hosts"]}

        def connects(host: str, to: str, port: int) -> str:
            return self.run_in(host, sys.executable, "-c", CONNECT, addresses[to], str(port)).strip()

        def new_calls_connect() -> list[str]:
            return [connects(*call) for call in NEW_CALLS]

        self.assertEqual(self.dry_run(exit_code=0), set())
        # A client that is no service can never have an edge.
        self.assertIn(("batch", "ledger"), self.dry_run("--strict", exit_code=3))
        reviewed = self.out / "reviewed.txt"
        reviewed.write_text(self.ask(*PERIMETER, "--format=review"))
        strict = ["--strict", f"--allow={reviewed}"]
        self.assertEqual(self.dry_run(*strict, exit_code=0), set())
        files = self.ask(*PERIMETER, *strict, "--name=perimeter", f"--out={self.out}/rules").splitlines()
        self.forward_a_port(addresses)
        self.assertEqual(new_calls_connect(), ["True"] * len(NEW_CALLS))
        for file in files:
            self.run_in(Path(file).parent.name, "nft", "-f", file)
        self.assertEqual(new_calls_connect(), ["False"] * len(NEW_CALLS))
        in_force = self.out / "in-force.nft"
        in_force.write_text(self.run_in("pay1", "nft", "list", "ruleset"))
        comparison = json.loads(self.ask(*PERIMETER, *strict, f"--against={in_force}", "--format=json"))
        self.assertEqual(comparison["comparison"]["changes"], [])

        time.sleep(ENFORCED_S)
        self.mesh.send_signal(signal.SIGINT)
        self.mesh.wait()
        traffic = json.loads((self.out / "report.json").read_text())["traffic"]
        self.assertGreater(traffic["answered"], 0)
        self.assertEqual(traffic["failed"], 0)


if __name__ == "__main__":
    unittest.main()

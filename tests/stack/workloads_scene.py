"""`workloads_scene.py FIRST SECOND [FIRST SECOND...]` replaces each first program with the second, on a port.

It prints the pairs whose second program the agent takes for another workload, one on each line.
"""

import os
import shutil
import signal
import sys
import time
from pathlib import Path

from identity_scenes import RELAY, Estate, stop
from network import Process
from sandbox import enter_sandbox

FIRST_PORT = 8001
SUPERVISE = ["sh", "-c", '"$@"; exit', "sh"]
# It is replaced last, so once the agent has reported it, the others have had their turn.
CONTROL = ("usual.py", "control.py")
# Longer than the agent takes to learn who answers at a port, and to report it.
SETTLING_S = 8


def start(estate: Estate, port: int, arguments: str) -> Process:
    """Runs Python under a supervisor, so that only its arguments tell the workload."""
    *options, name = arguments.split()
    script = shutil.copy(str(RELAY[-1]), Path("/run", name))
    relay = [sys.executable, *options, script, f":{port}", estate.store("ledger")]
    return estate.network.start("app", "supervisor", *SUPERVISE, *relay)


def is_listed(estate: Estate, port: int) -> bool:
    return f"on-{port} ledger tcp" in estate.seen() or f"on-{port} ledger" in estate.calls()


def main() -> None:
    pairs = dict(enumerate([*zip(sys.argv[1::2], sys.argv[2::2], strict=True), CONTROL], start=FIRST_PORT))
    estate = Estate([{"name": f"on-{port}", "port": port} for port in pairs])
    processes = {port: start(estate, port, first) for port, (first, _) in pairs.items()}
    address = estate.network.addresses["app"]
    estate.network.start("users", "more", *RELAY, "-", *(f"{address}:{port}" for port in pairs))
    estate.wait_for("the first programs' calls", lambda: all(is_listed(estate, port) for port in pairs))
    time.sleep(SETTLING_S)

    for port, (_, second) in pairs.items():
        os.killpg(processes[port].pid, signal.SIGKILL)
        stop(processes[port])
        start(estate, port, second)
    estate.wait_for("the control", lambda: f"listed port {max(pairs)}" in estate.cluster.command("status"))
    time.sleep(SETTLING_S)
    status = estate.cluster.command("status")
    for port, (first, second) in pairs.items():
        if f"listed port {port}" in status:
            print("stranger:", first, "->", second)


if __name__ == "__main__":
    enter_sandbox()
    main()

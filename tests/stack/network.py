"""Hosts as network namespaces on one bridge, inside a sandbox that takes everything with it when it ends."""

import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import TypeVar

# Without --ipc, a killed PostgreSQL leaves shared memory on the machine, under keys that the next run uses.
SANDBOX = ["unshare", "--net", "--mount", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc"]
START_TIMEOUT_S = 90
POLL_S = 0.2
Result = TypeVar("Result")


def enter_sandbox() -> None:
    """Restarts this program as the first process of new network, mount, IPC and process namespaces."""
    if os.getpid() != 1:
        os.execvp(SANDBOX[0], [*SANDBOX, sys.executable, "-B", *sys.argv])


def run(*command: object, stdin: str = "") -> str:
    result = subprocess.run(list(map(str, command)), input=stdin, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{' '.join(result.args)}: {result.stderr}{result.stdout}")
    return result.stdout


def retry(action: Callable[[], Result]) -> Result:
    """Repeats an action until it stops raising RuntimeError."""
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        try:
            return action()
        except RuntimeError:
            if time.monotonic() > deadline:
                raise
            time.sleep(POLL_S)


def as_user(user: str) -> list[str]:
    return ["setpriv", f"--reuid={user}", f"--regid={user}", "--init-groups"]


def make_system_private() -> None:
    """Keeps all later writes to the system's folders in the sandbox's memory."""
    for folder in ("/run", "/dev/shm"):
        run("mount", "-t", "tmpfs", "tmpfs", folder)
    for folder in ("etc", "usr", "var"):
        upper, work = Path("/run/layers", folder), Path("/run/layers", f"{folder}.work")
        upper.mkdir(parents=True)
        work.mkdir()
        options = f"lowerdir=/{folder},upperdir={upper},workdir={work}"
        run("mount", "-t", "overlay", "-o", options, "overlay", f"/{folder}")


class Network:
    """Must be made inside the sandbox. A host's files in /etc/netns/HOST hide those in /etc."""

    def __init__(self, hosts: Iterable[str], logs: Path) -> None:
        self.addresses = {host: f"10.80.0.{number}" for number, host in enumerate(hosts, start=1)}
        self._logs = logs
        run("ip", "link", "add", "switch", "up", "type", "bridge")
        for host, address in self.addresses.items():
            Path("/etc/netns", host).mkdir(parents=True)
            run("ip", "netns", "add", host)
            run(*f"ip link add {host} up master switch type veth peer eth0 netns {host}".split())
            setup = f"address add {address}/24 dev eth0\nlink set eth0 up\nlink set lo up\n"
            run("ip", "-netns", host, "-batch", "-", stdin=setup)

    def run(self, host: str, *command: object, stdin: str = "") -> str:
        return run("ip", "netns", "exec", host, *command, stdin=stdin)

    def log_of(self, host: str, name: str) -> Path:
        return self._logs / f"{name}@{host}.log"

    def start(self, host: str, name: str, *command: object) -> subprocess.Popen[bytes]:
        with self.log_of(host, name).open("w") as log:
            full = ["ip", "netns", "exec", host, *map(str, command)]
            return subprocess.Popen(
                full, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/", start_new_session=True
            )

    def connect(self, client: str, server: str, port: int) -> None:
        """Opens and closes one TCP connection, or raises RuntimeError."""
        self.run(client, "bash", "-c", f": </dev/tcp/{self.addresses[server]}/{port}")

"""Hosts as network namespaces on one bridge, each with a tree of cgroups as systemd would lay it out."""

import hashlib
import os
import subprocess
from collections.abc import Collection, Iterable
from pathlib import Path

from sandbox import CGROUPS, in_cgroup, run

HOST_CGROUPS = Path("/sys/fs/cgroup")
MOUNT_CGROUPS = ["sh", "-c", f'mount -t cgroup2 cgroup2 {HOST_CGROUPS} && exec "$@"', "sh"]
# A new network namespace takes these over from the machine.
KERNEL_OPTIONS = [
    f"net.ipv4.conf.{interface}.{option}=0"
    for interface in ("all", "default")
    for option in ("arp_ignore", "arp_filter", "rp_filter")
]
BRIDGE_ADDRESS = "172.17.0.1"
CONTAINER_ADDRESS = "172.17.0.2"
Process = subprocess.Popen[bytes]


class Network:
    """Must be made inside the sandbox. A host's files in /etc/netns/HOST hide those in /etc.

    Each program gets a unit's cgroup of its own, except on `plain_hosts`, where all share a login session's.
    """

    def __init__(self, hosts: Iterable[str], logs: Path, plain_hosts: Collection[str] = ()) -> None:
        self.addresses = {host: f"10.80.0.{number}" for number, host in enumerate(hosts, start=1)}
        self._logs = logs
        self._plain_hosts = plain_hosts
        run("ip", "link", "add", "switch", "up", "type", "bridge")
        for host, address in self.addresses.items():
            Path("/etc/netns", host).mkdir(parents=True)
            self._add_namespace(host)
            run(*f"ip link add {host} up master switch type veth peer eth0 netns {host}".split())
            self._ip(host, f"address add {address}/24 dev eth0", "link set eth0 up")

    def add_container(self, host: str, name: str, published_port: int, port: int) -> None:
        """Makes the network of a host's one container as Docker does: a bridge, NAT and a published port."""
        self._add_namespace(name)
        self.run(host, "sysctl", "net.ipv4.ip_forward=1")
        self._ip(
            host,
            "link add docker0 up type bridge",
            f"address add {BRIDGE_ADDRESS}/16 dev docker0",
            f"link add veth0 up master docker0 type veth peer eth0 netns {name}",
        )
        self._ip(
            name,
            f"address add {CONTAINER_ADDRESS}/16 dev eth0",
            "link set eth0 up",
            f"route add default via {BRIDGE_ADDRESS}",
        )
        publish = f"fib daddr type local tcp dport {published_port} dnat to {CONTAINER_ADDRESS}:{port}"
        rules = f"""table ip nat {{
            chain prerouting {{ type nat hook prerouting priority -100; {publish}; }}
            chain output {{ type nat hook output priority -100; {publish}; }}
            chain postrouting {{
                type nat hook postrouting priority 100; ip saddr {CONTAINER_ADDRESS} masquerade;
            }}
        }}"""
        self.run(host, "nft", "-f", "-", stdin=rules)

    def run(self, host: str, *command: object, stdin: str = "") -> str:
        return run("ip", "netns", "exec", host, *command, stdin=stdin)

    def log_of(self, host: str, name: str) -> Path:
        return self._logs / f"{name}@{host}.log"

    def start(self, host: str, name: str, *command: object) -> Process:
        plain = host in self._plain_hosts
        cgroup = "user.slice/session-1.scope" if plain else f"system.slice/{name}.service"
        return self._start(host, name, cgroup, command)

    def start_container(self, host: str, name: str, *command: object) -> Process:
        """Runs a command in the container that add_container made."""
        cgroup = f"system.slice/docker-{hashlib.sha256(name.encode()).hexdigest()}.scope"
        isolate = "unshare --pid --ipc --uts --cgroup --fork --kill-child --mount-proc".split()
        return self._start(host, name, cgroup, ["nsenter", f"--net=/run/netns/{name}", *isolate, *command])

    def connect(self, client: str, server: str, port: int) -> None:
        """Opens and closes one TCP connection, or raises RuntimeError."""
        self.run(client, "timeout", "2", "bash", "-c", f": </dev/tcp/{self.addresses[server]}/{port}")

    def _start(self, host: str, name: str, cgroup: str, command: Iterable[object]) -> Process:
        enter_host = [*in_cgroup(CGROUPS / host), "unshare", "--cgroup", "ip", "netns", "exec", host]
        full = [*enter_host, *MOUNT_CGROUPS, *in_cgroup(HOST_CGROUPS / cgroup), *map(str, command)]
        with self.log_of(host, name).open("a") as log:
            return subprocess.Popen(
                full,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd="/",
                env={"PATH": os.environ["PATH"]},
                start_new_session=True,
            )

    def _add_namespace(self, name: str) -> None:
        run("ip", "netns", "add", name)
        self.run(name, "sysctl", *KERNEL_OPTIONS)
        self._ip(name, "link set lo up")

    def _ip(self, namespace: str, *commands: str) -> None:
        run("ip", "-netns", namespace, "-batch", "-", stdin="\n".join(commands) + "\n")

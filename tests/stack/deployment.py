"""Sets Ripplemap up on a network, by the steps of docs/deployment.md."""

import json
import re
import shutil
from pathlib import Path
from typing import Any

import yaml  # type: ignore[import]

from network import Network, Process
from sandbox import as_user, retry, run

MACHINES = ["ripple1", "ripple2", "ripple3"]
NODE_COUNTS = {"etcd": 3, "controller": 3, "collector": 3, "detector": 2}
SITE = "main"
AGENT_METRICS_PORT = 7400
SOFTFLOWD = "softflowd -d -N -i any -v 10 -A micro -t tcp.fin=1 -t tcp.rst=1 -t maxlife=5 -t expint=1"
PACKAGING = Path(__file__).resolve().parents[2] / "packaging"


def agent_capabilities() -> str:
    """Those that its systemd unit grants, as setpriv writes them."""
    unit = (PACKAGING / "systemd/ripplemap-agent.service").read_text()
    granted = " ".join(re.findall("^AmbientCapabilities=(.*)", unit, re.MULTILINE))
    return ",".join("+" + name.removeprefix("CAP_").lower() for name in granted.split())


def install(source: Path) -> None:
    """Installs the Debian package, or a bare program in its place."""
    if source.suffix == ".deb":
        run("dpkg", "--install", source)
    else:
        shutil.copy(source, "/usr/bin/ripplemap")
        run("sh", PACKAGING / "after-install.sh")
        Path("/etc/ripplemap").mkdir(exist_ok=True)


def configure(node: Path, role: str, settings: dict[str, Any]) -> None:
    config = yaml.safe_load((node / "config.yaml").read_text())
    config[role] = (config.get(role) or {}) | settings
    (node / "config.yaml").write_text(yaml.safe_dump(config))


class Deployment:
    """A cluster that starts paused. Nodes get the users and folders that their systemd units give them."""

    def __init__(
        self,
        network: Network,
        catalog: dict[str, Any],
        settings: object = None,
        exports: bool = False,
        joining: bool = True,
    ) -> None:
        """With `exports`, softflowd records each host, and the agents only inject."""
        self.hosts: list[str] = [host["name"] for host in catalog["hosts"] if host.get("agent", True)]
        self._network = network
        self.nodes: dict[tuple[str, str], Process] = {}  # by host and name
        self._folder = Path("/run/ripplemap-cluster")
        catalog_file = Path("/run/catalog.json")
        catalog_file.write_text(json.dumps(catalog))
        places = [f"{SITE}={network.addresses[machine]}" for machine in MACHINES]
        roles = [f"--{role}={','.join(places[:count])}" for role, count in NODE_COUNTS.items()]
        init = ["init", "--catalog", catalog_file, "--out", self._folder, "--metrics-address=0.0.0.0"]
        description = Path("/run/cluster.json")
        description.write_text(json.dumps(settings or {}))
        run("ripplemap", *init, *roles, "--cluster", description, *([] if joining else ["--no-joining"]))
        if exports:
            self._export_flows()
        for role, count in NODE_COUNTS.items():
            for number, machine in enumerate(MACHINES[:count], start=1):
                name = f"{role}-{number}"
                self._serve(machine, name, self._folder / "nodes" / name, "ripplemap")
        self.command("pause")
        capabilities = [f"--{kind}-caps={agent_capabilities()}" for kind in ("inh", "ambient")]
        for host in self.hosts:
            self._serve(host, "agent", self._folder / "agents" / host, "ripplemap-agent", *capabilities)

    def command(self, *arguments: str) -> str:
        """Asks again while the controllers refuse, as they do at the start and when etcd is stalled."""
        return self.command_within(0, *arguments)

    def command_within(self, seconds: int, *arguments: str) -> str:
        """Ends the command after that many seconds, unless they are 0."""
        config = f"RIPPLEMAP_CONFIG={self._folder}/clients/operator/config.yaml"
        launch = ["timeout", "--foreground", seconds, "env", config, "ripplemap"]
        return retry(lambda: self._network.run(MACHINES[0], *launch, *arguments))

    def lose_disks(self, *roles: str) -> None:
        """Kills all nodes of those roles, and starts them again with empty data folders."""
        lost = [(host, name) for host, name in self.nodes if name.startswith(roles)]
        for host, name in lost:
            self.nodes[host, name].kill()
            self.nodes[host, name].wait()
        for host, name in lost:
            run("rm", "-r", f"/var/lib/ripplemap/{host}/{name}", f"/etc/netns/{host}/ripplemap/{name}")
            self._serve(host, name, self._folder / "nodes" / name, "ripplemap")

    def stop(self, host: str, name: str) -> None:
        self.nodes[host, name].terminate()
        self.nodes[host, name].wait()

    def restart(self, host: str, name: str) -> None:
        """Starts a node with the folder that `init` now has for it, and with its data."""
        if (host, name) in self.nodes:
            self.stop(host, name)
            shutil.rmtree(Path("/etc/netns", host, "ripplemap", name))
        self._serve(host, name, self._folder / "nodes" / name, "ripplemap")

    def change(self, spare: str, *options: str) -> None:
        """Runs `init`, and restarts the nodes that it lists. Those that don't run start on `spare`."""
        listed = run("ripplemap", "init", "--out", self._folder, *options)
        hosts = {name: host for (host, name), node in self.nodes.items() if node.poll() is None}
        for name in re.findall(r"^  \S+/nodes/(\S+)$", listed, re.MULTILINE):
            self.restart(hosts.get(name, spare), name)

    def ask(self, *arguments: str) -> Any:
        return json.loads(self.command(*arguments, "--format=json"))

    def agent_metrics(self, host: str) -> dict[str, float]:
        """By name with labels, less the prefix that all of an agent's own have."""
        url = f"http://{self._network.addresses[host]}:{AGENT_METRICS_PORT}/metrics"
        lines = self._network.run(MACHINES[0], "curl", "--silent", "--noproxy", "*", url).splitlines()
        samples = [line.rsplit(" ", 1) for line in lines if not line.startswith("#")]
        return {name.removeprefix("ripplemap_agent_"): float(value) for name, value in samples}

    def agent_totals(self, hosts: list[str] | None = None) -> dict[str, int]:
        metrics = [self.agent_metrics(host) for host in hosts or self.hosts]
        names = ["requests", "holds", "overruns"]
        return {name: sum(int(values[f"{name}_total"]) for values in metrics) for name in names}

    def _export_flows(self) -> None:
        addresses = self._network.addresses
        listen = f"{addresses[MACHINES[0]]}:4739"
        exporters = [{"address": addresses[host], "delay_seconds": 10} for host in self.hosts]
        settings = {"flow_exports": {"listen": listen, "exporters": exporters}}
        configure(self._folder / "nodes/collector-1", "collector", settings)
        for host in self.hosts:
            configure(self._folder / "agents" / host, "agent", {"inject_only": True})
            self._network.start(host, "softflowd", *SOFTFLOWD.split(), "-n", listen, "-c", f"/run/{host}.ctl")

    def _serve(self, host: str, name: str, files: Path, user: str, *privileges: str) -> None:
        installed = Path("/etc/netns", host, "ripplemap", name)
        shutil.copytree(files, installed)
        run("chown", "-R", f"root:{user}", installed)
        run("chmod", "-R", "g=rX,o=", installed)
        state, runtime = f"/var/lib/ripplemap/{host}/{name}", f"/run/hosts/{host}/{name}"
        run("install", "-d", "-o", user, "-m", "700", state, runtime)
        folders = ["sh", "-c", 'mount --mkdir --bind "$0" /run/ripplemap && exec "$@"', runtime]
        config = f"/etc/ripplemap/{name}/config.yaml"
        serve = ["env", f"STATE_DIRECTORY={state}", "ripplemap", "serve", config]
        command = [*folders, *as_user(user), *privileges, *serve]
        self.nodes[host, name] = self._network.start(host, name, *command)

"""Hosts join a cluster that has no catalog. Run as `joining_scenes.py SCENE`, as root."""

import functools
import json
import os
import shutil
import ssl
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from deployment import MACHINES, SITE, Deployment, install
from lab import BIN_DIR
from network import CONTAINER_ADDRESS, Network, Process
from progress import blame_stalls_or_fail
from sandbox import enter_sandbox, run
from stack import SOURCE

RELAY = [sys.executable, "-B", SOURCE / "apps/relay.py"]
CLUSTER = Path("/run/ripplemap-cluster")
PATIENCE_S = 120
SPARE = "spare"  # a machine for new nodes


class Estate:
    def __init__(self, hosts: list[str], settings: object = None, joining: bool = True) -> None:
        """Without `joining`, the catalog lists the hosts, and their agents start."""
        install(Path(os.environ.get("BIN_DIR", BIN_DIR)) / "ripplemap")
        self.logs = Path(tempfile.mkdtemp(dir="/run"))
        self.network = Network([*MACHINES, *hosts], self.logs)
        listed = [{"name": host, "site": SITE, "addresses": [self.network.addresses[host]]} for host in hosts]
        catalog = {"hosts": [] if joining else listed}
        self.cluster = Deployment(self.network, catalog, settings, joining=joining)
        self.cluster.command("resume")

    def token(self, *options: str) -> str:
        return self.cluster.command("token", *options).strip()

    def join(self, host: str, *arguments: str) -> Process:
        """The one command, on a host with a name and folders of its own."""
        Path("/etc/netns", host, "ripplemap").mkdir(exist_ok=True)
        own = 'hostname "$0" && mkdir -p /run/hosts/$0 && mount --mkdir --bind /run/hosts/$0 /run/ripplemap'
        machine = ["unshare", "--uts", "sh", "-c", f'{own} && exec "$@"', host]
        return self.network.start(host, "agent", *machine, "ripplemap", "join", "--serve", *arguments)

    def expect_end(self, host: str, agent: Process, words: str) -> None:
        assert agent.wait(PATIENCE_S) == 1
        last = self.network.log_of(host, "agent").read_text().splitlines()[-1]
        assert words in last, last

    def refuse(self, host: str, words: str, *arguments: str) -> None:
        self.expect_end(host, self.join(host, *arguments), words)

    def attempt(self, folder: Path, command: str) -> str:
        """All that a command says, with a client's folder."""
        line = f"ripplemap {command} --config {folder}/config.yaml 2>&1 || true"
        # With no home it keeps no revocations, and so can't be what brings them back.
        return self.network.run(MACHINES[0], "env", "-u", "HOME", "-u", "XDG_STATE_HOME", "sh", "-c", line)

    def revoke(self, role: str, name: str, node: tuple[str, str]) -> None:
        self.cluster.command("revoke", role, name)
        self.wait_for(f"{name} has stopped", lambda: self.cluster.nodes[node].poll() == 1)

    def map(self) -> Any:
        return json.loads(self.cluster.command("map"))

    def pairs(self, *lists: str) -> set[str]:
        newest = self.map()
        return {f"{row.get('from')} {row.get('to')}" for name in lists for row in newest[name]}

    def reporting(self) -> int:
        return sum(site.get("hosts_reporting", 0) for site in self.cluster.ask("status").get("sites", []))

    def wait_for(self, what: str, holds: Callable[[], object], since: float | None = None) -> None:
        start = since or time.monotonic()
        while not holds():
            if time.monotonic() - start > PATIENCE_S:
                logs = run("tail", "-n", "5", *self.logs.iterdir())
                said = "\n".join(self.cluster.command(question) for question in ("status", "coverage"))
                raise AssertionError(f"{logs}\n{said}\nproved: {self.pairs('edges')}\nnever: {what}")
            time.sleep(0.5)
        print(f"{time.monotonic() - start:5.1f} s  {what}", flush=True)

    def wait_for_holds(self, what: str, holds: Callable[[], object]) -> None:
        try:
            self.wait_for(what, holds)
        except AssertionError:
            blame_stalls_or_fail(what, self.logs, PATIENCE_S)


def keys() -> None:
    estate = Estate(["web", "other"])
    token = estate.token()
    brief = estate.token("--for=1s")
    agent = estate.join("web", token)
    address = estate.network.addresses["web"]
    estate.wait_for("its address is listed", lambda: address in str(estate.map()["catalog"]["hosts"]))
    estate.wait_for("it reports", lambda: estate.reporting() == 1)
    secret = Path("/etc/netns/web/ripplemap/agent/key.pem").read_text().splitlines()[2]
    holders = run("grep", "-rlF", "-e", secret, "/etc/netns", "/var/lib/ripplemap", CLUSTER).split()
    assert holders == ["/etc/netns/web/ripplemap/agent/key.pem"], holders

    estate.refuse("other", "already has a host web", token, "--name=web")
    estate.refuse("other", "has expired", brief)
    estate.refuse("other", "not a whole join token", token[:-9])

    estate.cluster.command("revoke", "agent", "web")
    estate.wait_for("the revoked agent has stopped", lambda: agent.poll() is not None)
    estate.expect_end("web", agent, "is revoked")
    estate.refuse("web", "is revoked", token)
    estate.refuse("other", "revoked after this token was made", token, "--name=web")
    estate.wait_for("it is missed", lambda: estate.reporting() == 0)
    estate.join("web", estate.token(), "--again")
    estate.wait_for("it reports with a new key", lambda: estate.reporting() == 1)

    estate.cluster.command("revoke", "tokens")
    estate.refuse("other", "the token is revoked", token)
    for role in ("collector", "detector", "etcd", "controller"):
        estate.cluster.command("revoke", role, f"{role}-2")
        log = estate.network.log_of(MACHINES[1], f"{role}-2")
        estate.wait_for(f"{role}-2 has stopped", lambda: f"--new-key {role}-2" in log.read_text())
    estate.cluster.command("revoke", "reader")
    ask = f"ripplemap status --config {CLUSTER}/clients/reader/config.yaml 2>&1 || true"
    answer = functools.partial(estate.network.run, "web", "sh", "-c", ask)
    estate.wait_for("a reader is refused", lambda: "reader is revoked" in answer())
    estate.wait_for("the others go on", lambda: estate.reporting() == 1)


def without_joining() -> None:
    estate = Estate(["web", "other"], joining=False)
    estate.wait_for("both report", lambda: estate.reporting() == 2)
    estate.revoke("agent", "web", ("web", "agent"))
    estate.revoke("etcd", "etcd-2", (MACHINES[1], "etcd-2"))
    estate.wait_for("the other goes on", lambda: estate.reporting() == 1)


def list_a_container(estate: Estate) -> Callable[[], str]:
    """Lists a container's service, and a rule for another program. Returns what asks for its perimeter."""
    network = estate.network
    network.add_container("data", "cache", published_port=5002, port=6379)
    network.start_container("data", "cache", *RELAY, ":6379")
    network.start("data", "pay", *RELAY, ":5001")
    data = network.addresses["data"]
    network.start("users", "users", *RELAY, "-", f"{data}:5001", f"{data}:5002")
    catalog = json.loads(Path("/run/catalog.json").read_text())
    catalog["services"] = [{"name": "cache", "port": 5002, "hosts": ["data"]}]
    catalog["adopt"] = [{"unit": "pay"}]
    Path("/run/catalog.json").write_text(json.dumps(catalog))
    estate.cluster.command("catalog", "apply", "/run/catalog.json")
    ask = "perimeter cache --accept young --deny-doubts all --format nftables"
    return functools.partial(estate.attempt, CLUSTER / "clients/operator", ask)


def containers_without_joining() -> None:
    estate = Estate(["data", "users"], joining=False)
    rules = list_a_container(estate)
    estate.wait_for("a rule adopts", lambda: '"pay"' in json.dumps(estate.map()["catalog"]["services"]))
    estate.wait_for("the container's address is guarded", lambda: f"daddr {CONTAINER_ADDRESS}" in rules())


def containers_without_owners() -> None:
    """An agent with a lesser sensor finds no containers, and `perimeter` should name that risk."""
    estate = Estate(["data", "users"], {"agent": {"sensor": "requests"}}, joining=False)
    rules = list_a_container(estate)
    estate.wait_for("it writes rules", lambda: "dport 5002" in (said := rules()) or "NOT GUARDED" in said)
    assert "NOT GUARDED" in rules() or f"daddr {CONTAINER_ADDRESS}" in rules(), "the container is open"


def removed_nodes() -> None:
    """A machine is removed and replaced, and then boots again with its old folders."""
    estate = Estate([SPARE])
    cluster, old = estate.cluster, MACHINES[2]
    names = ["etcd-3", "controller-3"]
    for name in names:
        cluster.stop(old, name)
    place = f"{SITE}={estate.network.addresses[SPARE]}"
    cluster.change(SPARE, "--remove", ",".join(names), "--etcd", place, "--controller", place)
    estate.wait_for("its keys are revoked", lambda: all(name in cluster.command("revoke") for name in names))
    for name in names:
        serve = ["ripplemap", "serve", f"/etc/ripplemap/{name}/config.yaml"]
        booted = estate.network.start(old, "old-" + name, "env", f"STATE_DIRECTORY=/run/old-{name}", *serve)
        assert booted.wait(PATIENCE_S) == 1
        assert "`init` has removed" in estate.network.log_of(old, "old-" + name).read_text()
    cluster.stop(MACHINES[0], "etcd-1")
    cluster.stop(MACHINES[0], "controller-1")
    cluster.command("pause")


def replaced_collectors() -> None:
    """A joined agent runs on while its whole list of collectors becomes wrong."""
    estate = Estate(["web"])
    estate.join("web", estate.token())
    estate.wait_for("it reports", lambda: estate.reporting() == 1)
    description = CLUSTER / "cluster.yaml"
    description.write_text(description.read_text().replace("7420", "7520"))
    estate.cluster.change("", "--move", "collector-1,collector-2,collector-3")
    began = time.monotonic()
    log = estate.network.log_of("web", "agent")
    estate.wait_for("it hears of them", lambda: "new list of collectors" in log.read_text(), began)
    connections = functools.partial(estate.network.run, "web", "ss", "-Htn", "state", "established")
    estate.wait_for("it reports to them", lambda: ":7520" in connections() and estate.reporting() == 1)


def lost_disks() -> None:
    estate = Estate([])
    old, new = Path("/run/old-operator"), CLUSTER / "clients/operator"
    estate.cluster.command("backup", "/run/backup")
    shutil.copytree(new, old)
    run("ripplemap", "init", "--out", CLUSTER, "--new-key", "operator")
    assert "Revoked" in estate.attempt(new, f"revoke --certificate {old}/certificate.pem")
    detector = Path("/var/lib/ripplemap", MACHINES[0], "detector-1")
    estate.wait_for("a detector has heard", lambda: list(detector.glob("bulletin-*")))
    for roles in (["controller", "etcd"], ["controller", "etcd", "collector"]):
        estate.cluster.lose_disks(*roles)
        said = estate.attempt(old, "pause")
        assert "operator is revoked" in said, said
    estate.cluster.command("restore", "/run/backup")
    estate.wait_for("the restored cluster lists it", lambda: "operator" in estate.cluster.command("revoke"))


def etcd_port() -> None:
    """etcd's own ports refuse a revoked member's and controller's keys, and take the others."""
    estate = Estate([])

    def is_taken(name: str, port: int) -> bool:
        files = CLUSTER / f"nodes/{name}/etcd-"
        keys = f"--cacert {files}authority.pem --cert {files}certificate.pem --key {files}key.pem"
        url = f"https://{estate.network.addresses[MACHINES[0]]}:{port}/version"
        ask = f"curl -s --http1.1 --noproxy '*' {keys} {url} || true"
        return "etcdserver" in estate.network.run(MACHINES[1], "sh", "-c", ask)

    def answers(number: int) -> set[bool]:
        doors = (("etcd", 7410), ("etcd", 7412), ("controller", 7410))
        return {is_taken(f"{role}-{number}", port) for role, port in doors}

    estate.wait_for("the keys are taken", lambda: answers(2) == {True})
    for role in ("controller", "etcd"):
        estate.revoke(role, f"{role}-2", (MACHINES[1], f"{role}-2"))
    estate.wait_for("only they are refused", lambda: answers(2) == {False} and answers(3) == {True})


def restored() -> None:
    estate = Estate(["web"])
    estate.cluster.command("backup", "/run/backup")
    estate.join("web", estate.token())
    estate.wait_for("it reports", lambda: estate.reporting() == 1)
    estate.cluster.lose_disks("controller", "etcd", "collector")
    estate.cluster.command("restore", "/run/backup", "--replace")
    estate.wait_for("it is listed, and reports again", lambda: estate.reporting() == 1)


def renewal() -> None:
    estate = Estate(["web", "late"], {"certificate_seconds": 60})
    page = ["ripplemap", "web", "--listen=127.0.0.1:8080", f"--config={CLUSTER}/clients/reader/config.yaml"]
    estate.network.start("late", "page", *page)
    link = Path(shutil.move(estate.network.log_of("late", "page"), "/run/page.log"))
    agent = estate.join("web", estate.token())
    estate.wait_for("it reports", lambda: estate.reporting() == 1)
    first = Path("/etc/netns/web/ripplemap/agent/certificate.pem")
    date = run("openssl", "x509", "-in", first, "-noout", "-enddate").strip().removeprefix("notAfter=")
    end = ssl.cert_time_to_seconds(date) + 2
    # The command line renews its own as it is used.
    estate.wait_for("every first certificate has expired", lambda: estate.reporting() and time.time() > end)

    for port in (7410, 7412, 7413, 7420, 7440, 7442, 7443):
        authority = CLUSTER / "authority" / ("ripplemap-etcd.pem" if port < 7420 else "ripplemap.pem")
        for machine in MACHINES:
            fetch = f"openssl s_client -alpn h2 -connect {estate.network.addresses[machine]}:{port} 2>&1"
            estate.network.run("web", "sh", "-c", f"{fetch} | openssl verify -CAfile {authority}")
    for log in estate.logs.iterdir():
        text = log.read_text()
        assert "certificate renewed" in text and text.count("msg=starting") == 1, f"{log.name}: {text}"

    agent.terminate()
    agent.wait()
    estate.wait_for("it is missed", lambda: estate.reporting() == 0)
    for host in ("web", "late"):
        estate.join(host, estate.token())
    estate.wait_for("it starts again with its renewal, and another joins", lambda: estate.reporting() == 2)

    for number, machine in enumerate(MACHINES, start=1):
        estate.cluster.restart(machine, f"controller-{number}")
    bearer = "Authorization: Bearer " + link.read_text().split("#token=")[1].split()[0]
    ask = f"curl -s --noproxy '*' -H '{bearer}' http://127.0.0.1:8080/api/v1/status || true"
    answer = functools.partial(estate.network.run, "late", "sh", "-c", ask)
    estate.wait_for("`web` connects again with its renewal", lambda: "hosts_reporting" in answer())


def adoption() -> None:
    estate = Estate(["app", "data", "users"])
    network, cluster = estate.network, estate.cluster
    app, data = network.addresses["app"], network.addresses["data"]
    network.start("data", "postgres", *RELAY, ":5001")
    network.add_container("data", "cache", published_port=5002, port=6379)
    network.start_container("data", "cache", "sh", "-c", 'hostname cache && exec "$@"', "sh", *RELAY, ":6379")
    network.start("app", "orders", *RELAY, ":8001", f"{data}:5001", f"{data}:5002")
    network.start("app", "mailer", *RELAY, "-", f"{data}:5002")
    network.start("users", "users", *RELAY, "-", f"{app}:8001")
    token = estate.token()

    began = time.monotonic()
    for host in ("app", "data"):
        estate.join(host, token)
    calls = {"orders postgres", "orders cache", "mailer cache"}
    estate.wait_for("every call is on the map", lambda: calls <= estate.pairs("edges", "unexplained"), began)
    estate.wait_for("both earn a budget", lambda: cluster.agent_totals(["app", "data"])["requests"] > 3000)
    assert cluster.agent_totals(["app", "data"])["holds"] == 0 and not estate.pairs("edges")
    cluster.command("budget", "orders", "full")
    estate.wait_for_holds("an operator's budget allows holds", lambda: cluster.agent_totals(["app"])["holds"])
    assert cluster.agent_totals(["data"])["holds"] == 0

    config = f"--config={CLUSTER}/clients/operator/config.yaml"
    for unit, words in (("postgresql", "no adopted service fits"), ("postgres", "Catalog version")):
        Path("/run/rules.yaml").write_text(f"adopt: [{{unit: {unit}, holds: exempt}}]")
        said = network.run("users", "sh", "-c", f"ripplemap catalog apply /run/rules.yaml {config} 2>&1 || :")
        assert words in said, said

    Path("/run/cmdb.csv").write_text("Application;Server;Port;Team\r\nledger;DATA.example.com;5001;pay\r\n")
    Path("/run/rules.yaml").write_text("adopt: [{cmdb: cmdb.csv}, {host: '*', holds: allow}]")
    cluster.command("catalog", "apply", "/run/rules.yaml")
    proved = {"orders ledger", "orders cache"}
    estate.wait_for_holds("calls are proved once a rule allows it", lambda: proved <= estate.pairs("edges"))
    assert estate.pairs("edges") <= proved | calls
    assert not [call for call in estate.map()["unexplained"] if call.get("owner")], cluster.command(
        "coverage"
    )
    labels = {service["name"]: service.get("labels") for service in estate.map()["catalog"]["services"]}
    assert labels["ledger"] == {"team": "pay"}, labels


if __name__ == "__main__":
    enter_sandbox()
    globals()[sys.argv[1]]()

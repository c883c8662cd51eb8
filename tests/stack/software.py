"""Runs the stack's software where stack.json places it."""

import json
import os
import shutil
import signal
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import stack
from network import Network, Process
from sandbox import as_user, retry, run
from stack import DOMAIN, SERVICES, SOURCE, USERS_HOST

CRON_HOST = "app1"
CONTAINER_PORT = 8080
INSTALLED = Path("/var/lib/shop")
CERTIFICATE = INSTALLED / "tls.pem"
KEY = INSTALLED / "tls.key"


def postgres_program(name: str) -> Path:
    return max(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))


def end_keep_alive() -> None:
    """Makes each HTTP call open a connection, so that flow records show it. Data servers keep their pools."""
    for file, old, new in (
        ("etc/nginx.conf", " keepalive 8;", ""),
        ("etc/haproxy.cfg", "mode http", "mode http\n  option http-server-close"),
        ("apps/shop.js", "keepAlive: true", "keepAlive: false"),
        ("apps/shop.py", "web.get(url,", 'web.get(url, headers={"Connection": "close"},'),
    ):
        (INSTALLED / file).write_text((SOURCE / file).read_text().replace(old, new))


def command_of(name: str) -> list[object]:
    port = SERVICES[name]["port"]
    if name in stack.DATABASES:
        server = [postgres_program("postgres"), "-D", INSTALLED / name, "-h", "*", "-p", port, "-k", ""]
        return [*as_user("postgres"), *server, "-l"]
    if name in stack.REDIS:
        return [*as_user("redis"), "redis-server", "--port", port, "--protected-mode", "no", "--save", ""]
    if name in stack.THREADED_FLASK + stack.PREFORK_FLASK:
        options = [f"--chdir={INSTALLED}/apps", f"--bind=0.0.0.0:{port}", "--worker-tmp-dir=/dev/shm"]
        # Only threaded workers keep connections alive.
        threaded = ["--workers=2", "--threads=4", "--keep-alive=75"]
        options += threaded if name in stack.THREADED_FLASK else ["--workers=3"]
        return [*as_user("www-data"), "/usr/bin/gunicorn", *options, f"shop:{name}"]
    if name in stack.EXPRESS:
        script = INSTALLED / "apps/shop.js"
        return [*as_user("www-data"), "env", "NODE_PATH=/usr/share/nodejs", "node", script, name, port]
    if name in stack.GO:
        return [*as_user("www-data"), INSTALLED / name]
    commands: dict[str, list[object]] = {
        "gateway": ["nginx", "-c", INSTALLED / "etc/nginx.conf"],
        "balancer": ["haproxy", "-f", INSTALLED / "etc/haproxy.cfg"],
        "pooler": [*as_user("postgres"), "pgbouncer", INSTALLED / "etc/pgbouncer.ini"],
        "queue": [*as_user("nobody"), "nats-server", "--port", port],
        "dns": ["dnsmasq", "-k", "--no-resolv", f"--local=/{DOMAIN}/", f"--addn-hosts={INSTALLED}/names"],
    }
    return commands[name]


def install_applications() -> None:
    for folder in ("apps", "etc"):
        shutil.copytree(SOURCE / folder, INSTALLED / folder)
    debian_libraries = ["env", "GO111MODULE=off", "GOPATH=/usr/share/gocode", "CGO_ENABLED=0"]
    run(*debian_libraries, "go", "build", "-o", INSTALLED / "shop", SOURCE / "apps/shop.go")
    for name in stack.GO:
        shutil.copy(INSTALLED / "shop", INSTALLED / name)
    new_key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes", "-keyout", KEY]
    names = ["-subj", f"/CN={DOMAIN}", "-addext", f"subjectAltName=DNS:{DOMAIN},DNS:*.{DOMAIN}"]
    run("openssl", "req", "-x509", *new_key, *names, "-out", CERTIFICATE)
    run("chmod", "-R", "a+rX", INSTALLED)


def configure_names(network: Network) -> None:
    with (INSTALLED / "names").open("w") as names:
        for name, service in SERVICES.items():
            names.writelines(f"{network.addresses[host]} {name}.{DOMAIN}\n" for host in service["hosts"])
    resolver = Path("/etc/resolv.conf")
    resolver.unlink(missing_ok=True)
    resolver.write_text(f"nameserver {network.addresses[SERVICES['dns']['hosts'][0]]}\n")
    # The users find every service while the shop's DNS server is down.
    shutil.copy(INSTALLED / "names", Path("/etc/netns", USERS_HOST, "hosts"))


def create_database(name: str) -> None:
    folder = INSTALLED / name
    run("install", "-d", "-o", "postgres", folder)
    run(*as_user("postgres"), postgres_program("initdb"), "--no-sync", "--no-locale", folder)
    schema = (SOURCE / "etc/schema.sql").read_text()
    run(*as_user("postgres"), postgres_program("postgres"), "--single", "-D", folder, stdin=schema)
    # With "samenet", each connection would wait for the kernel's one lock on all namespaces' interfaces.
    (folder / "pg_hba.conf").write_text("host all all all trust\n")
    for file, copy in ((CERTIFICATE, "server.crt"), (KEY, "server.key")):
        run("install", "-o", "postgres", "-m", "600", file, folder / copy)


def start_cron(network: Network) -> None:
    for jobs in ("/etc/cron.d", "/var/spool/cron/crontabs"):
        run("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", jobs)  # hides the machine's own jobs
    shutil.copyfile(SOURCE / "etc/crontab", "/etc/crontab")
    network.start(CRON_HOST, "cron", "cron", "-f")


class Shop:
    """Starts every service, and returns once all of them work."""

    def __init__(self, network: Network, keep_alive: bool = True) -> None:
        self._network = network
        self._processes: dict[str, list[Process]] = {}
        install_applications()
        if not keep_alive:
            end_keep_alive()
        configure_names(network)
        for name in stack.DATABASES:
            create_database(name)
        container = SERVICES[stack.CONTAINER]
        network.add_container(container["hosts"][0], stack.CONTAINER, container["port"], CONTAINER_PORT)
        for tier in stack.TIERS.values():
            for name in tier:
                self.start(name)
            for name in set(tier) - {stack.CONSUMER}:
                self._await_port(name)
        self.await_health()
        start_cron(network)

    def start(self, name: str) -> None:
        start = self._network.start_container if name == stack.CONTAINER else self._network.start
        self._processes[name] = [start(host, name, *command_of(name)) for host in SERVICES[name]["hosts"]]

    def kill(self, name: str) -> None:
        for process in self._processes[name]:
            # Each PostgreSQL backend has a process group of its own, and SIGQUIT ends them all at once.
            os.killpg(process.pid, signal.SIGQUIT if name in stack.DATABASES else signal.SIGKILL)
            process.wait()

    @contextmanager
    def frozen(self, name: str) -> Iterator[None]:
        stopped = [process.pid for process in self._processes[name]]
        for pid in stopped:
            os.kill(pid, signal.SIGSTOP)
            pairs = [line.split() for line in run("ps", "-e", "-o", "ppid=,pid=").splitlines()]
            stopped += [int(child) for parent, child in pairs if int(parent) == pid]
        yield
        for pid in reversed(stopped):
            os.kill(pid, signal.SIGCONT)

    def failing(self) -> dict[str, str]:
        """The services that fail a request of their own now, each with its error."""
        return dict(json.loads(self._network.run(USERS_HOST, sys.executable, "-B", SOURCE / "probe.py")))

    def await_health(self) -> None:
        def require_health() -> None:
            if failing := self.failing():
                raise RuntimeError(f"these services fail: {', '.join(sorted(failing))}")

        retry(require_health)

    def _await_port(self, name: str) -> None:
        for host, process in zip(SERVICES[name]["hosts"], self._processes[name]):
            try:
                retry(partial(self._network.connect, USERS_HOST, host, SERVICES[name]["port"]))
            except RuntimeError as error:
                log = self._network.log_of(host, name).read_text()
                error.add_note(f"{name}'s exit status: {process.poll()}\n{log}")
                raise

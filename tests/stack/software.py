"""The shop's software."""

import os
import shutil
import signal
from pathlib import Path

import stack
from description import SOURCE, USERS_HOST
from estate import Estate
from network import Network, Process
from sandbox import as_user, run
from stack import SERVICES, SHOP

CRON_HOST = "app1"
CONTAINER_PORT = 8080
INSTALLED = SHOP.installed
NAMES = INSTALLED / "names"


def postgres_program(name: str) -> Path:
    return max(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))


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
        "dns": ["dnsmasq", "-k", "--no-resolv", f"--local=/{SHOP.domain}/", f"--addn-hosts={NAMES}"],
    }
    return commands[name]


def build_go_programs() -> None:
    debian_libraries = ["env", "GO111MODULE=off", "GOPATH=/usr/share/gocode", "CGO_ENABLED=0"]
    run(*debian_libraries, "go", "build", "-o", INSTALLED / "shop", SOURCE / "apps/shop.go")
    for name in stack.GO:
        shutil.copy(INSTALLED / "shop", INSTALLED / name)
    run("chmod", "-R", "a+rX", INSTALLED)


def configure_names(network: Network, names: str) -> None:
    NAMES.write_text(names)
    resolver = Path("/etc/resolv.conf")
    resolver.unlink(missing_ok=True)
    resolver.write_text(f"nameserver {network.addresses[SERVICES['dns']['hosts'][0]]}\n")
    # The users find every service while the shop's DNS server is down.
    shutil.copy(NAMES, Path("/etc/netns", USERS_HOST, "hosts"))


def create_database(name: str) -> None:
    folder = INSTALLED / name
    run("install", "-d", "-o", "postgres", folder)
    run(*as_user("postgres"), postgres_program("initdb"), "--no-sync", "--no-locale", folder)
    schema = (SOURCE / "etc/schema.sql").read_text()
    run(*as_user("postgres"), postgres_program("postgres"), "--single", "-D", folder, stdin=schema)
    # With "samenet", each connection would wait for the kernel's one lock on all namespaces' interfaces.
    (folder / "pg_hba.conf").write_text("host all all all trust\n")
    for file, copy in ((SHOP.certificate, "server.crt"), (SHOP.key, "server.key")):
        run("install", "-o", "postgres", "-m", "600", file, folder / copy)


def start_cron(network: Network) -> None:
    for jobs in ("/etc/cron.d", "/var/spool/cron/crontabs"):
        run("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", jobs)  # hides the machine's own jobs
    shutil.copyfile(SOURCE / "etc/crontab", "/etc/crontab")
    network.start(CRON_HOST, "cron", "cron", "-f")


class Shop(Estate):
    description = SHOP
    probe = "probe"

    def __init__(self, network: Network) -> None:
        super().__init__(network)
        start_cron(network)

    def kill(self, name: str) -> None:
        for process in self._processes[name]:
            # Each PostgreSQL backend has a process group of its own, and SIGQUIT ends them all at once.
            os.killpg(process.pid, signal.SIGQUIT if name in stack.DATABASES else signal.SIGKILL)
            process.wait()

    def _install(self) -> None:
        build_go_programs()
        configure_names(self.network, self._hosts_file())
        for name in stack.DATABASES:
            create_database(name)
        container = SERVICES[stack.CONTAINER]
        self.network.add_container(container["hosts"][0], stack.CONTAINER, container["port"], CONTAINER_PORT)

    def _start(self, host: str, name: str) -> Process:
        start = self.network.start_container if name == stack.CONTAINER else self.network.start
        return start(host, name, *command_of(name))

"""Starts the stack's software where stack.json places it."""

import json
import shutil
import subprocess
from functools import partial
from pathlib import Path
from typing import Any

from network import Network, as_user, retry, run

SOURCE = Path(__file__).resolve().parent
STACK_FILE = SOURCE / "stack.json"
STACK: dict[str, Any] = json.loads(STACK_FILE.read_text())
SERVICES: dict[str, Any] = {service["name"]: service for service in STACK["services"]}
USERS_HOST = "outside"
CRON_HOST = "app1"

DATABASES = ["users-db", "orders-db", "products-db"]
REDIS = ["sessions", "cache"]
FLASK = ["storefront", "auth", "orders", "inventory", "reviews", "fraud", "mailer"]
EXPRESS = ["cart", "catalog", "payments", "pricing", "search"]
# Each tier needs the one before it when it starts.
TIERS = {"data": ["dns", *DATABASES, *REDIS], "apps": FLASK + EXPRESS, "edge": ["balancer", "gateway"]}

INSTALLED = Path("/var/lib/shop")
DOMAIN = "shop.test"


def postgres_program(name: str) -> Path:
    return max(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))


def command_of(name: str) -> list[object]:
    port = SERVICES[name]["port"]
    if name in DATABASES:
        server = [postgres_program("postgres"), "-D", INSTALLED / name, "-h", "*", "-p", port, "-k", ""]
        return [*as_user("postgres"), *server]
    if name in REDIS:
        return [*as_user("redis"), "redis-server", "--port", port, "--protected-mode", "no", "--save", ""]
    if name in FLASK:
        options = [f"--chdir={INSTALLED}/apps", f"--bind=0.0.0.0:{port}", "--workers=4"]
        options.append("--worker-tmp-dir=/dev/shm")
        return [*as_user("www-data"), "/usr/bin/gunicorn", *options, f"shop:{name}"]
    if name in EXPRESS:
        script = INSTALLED / "apps/shop.js"
        return [*as_user("www-data"), "env", "NODE_PATH=/usr/share/nodejs", "node", script, name, port]
    commands: dict[str, list[object]] = {
        "gateway": ["nginx", "-c", INSTALLED / "etc/nginx.conf"],
        "balancer": ["haproxy", "-f", INSTALLED / "etc/haproxy.cfg"],
        "dns": ["dnsmasq", "-k", "--no-resolv", f"--local=/{DOMAIN}/", f"--addn-hosts={INSTALLED}/names"],
    }
    return commands[name]


def configure_names(network: Network) -> None:
    with (INSTALLED / "names").open("w") as names:
        for name, service in SERVICES.items():
            names.writelines(f"{network.addresses[host]} {name}.{DOMAIN}\n" for host in service["hosts"])
    resolver = Path("/etc/resolv.conf")
    resolver.unlink(missing_ok=True)
    resolver.write_text(f"nameserver {network.addresses[SERVICES['dns']['hosts'][0]]}\n")


def create_database(name: str) -> None:
    folder = INSTALLED / name
    run("install", "-d", "-o", "postgres", folder)
    run(*as_user("postgres"), postgres_program("initdb"), "--no-sync", "--no-locale", folder)
    schema = (SOURCE / "etc/schema.sql").read_text()
    run(*as_user("postgres"), postgres_program("postgres"), "--single", "-D", folder, stdin=schema)
    (folder / "pg_hba.conf").write_text("host all all samenet trust\n")


def start_cron(network: Network) -> None:
    for jobs in ("/etc/cron.d", "/var/spool/cron/crontabs"):
        run("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", jobs)  # hides the machine's own jobs
    shutil.copyfile(SOURCE / "etc/crontab", "/etc/crontab")
    network.start(CRON_HOST, "cron", "cron", "-f")


def wait_for_port(network: Network, host: str, name: str, server: subprocess.Popen[bytes]) -> None:
    try:
        retry(partial(network.connect, host, host, SERVICES[name]["port"]))
    except RuntimeError as error:
        error.add_note(f"{name}'s exit status: {server.poll()}\n{network.log_of(host, name).read_text()}")
        raise


def start_stack(network: Network) -> None:
    for folder in ("apps", "etc"):
        shutil.copytree(SOURCE / folder, INSTALLED / folder)
    run("chmod", "-R", "a+rX", INSTALLED)
    configure_names(network)
    for name in DATABASES:
        create_database(name)
    for tier in TIERS.values():
        instances = [(name, host) for name in tier for host in SERVICES[name]["hosts"]]
        servers = [network.start(host, name, *command_of(name)) for name, host in instances]
        for (name, host), server in zip(instances, servers):
            wait_for_port(network, host, name, server)
    # An open port isn't enough: workers and databases are still starting behind it.
    gateway = network.addresses[SERVICES["gateway"]["hosts"][0]]
    for page in SERVICES["gateway"]["endpoints"]:
        url = f"http://{gateway}/{page}/1"
        retry(partial(network.run, USERS_HOST, "curl", "--fail", "--silent", "--noproxy", "*", url))
    start_cron(network)

"""Proves, on a whole cluster, the waits of services that no port and no single process stands for.

`depends_scene.py FOLDER` keeps the map and the records there, for `ripplemesh replay`. Needs root.
"""

import json
import os
import shutil
import sys
import time
from pathlib import Path
from typing import Any

from deployment import MACHINES, SITE, Deployment, install
from identity_scenes import RELAY
from lab import BIN_DIR
from network import Network
from progress import blame_stalls_or_fail
from sandbox import CommandFailed, enter_sandbox, retry
from stack import SOURCE

PATIENCE_S = 300
UNSETTLED = (3, 124)  # the exit codes of `test` with no verdict, and of `timeout`
LOGS = Path("/run/logs")
HOSTS = ["edge", "app", "data"]
STORES = {"ledger": 5001, "stock": 5002, "audit": 5003, "mailer": 5004}
REDIS = {"sessions": 6379, "queue": 6380}
ON_APP: list[dict[str, Any]] = [
    {"name": "web", "port": 8001},
    {"name": "php", "unit": "php"},
    {"name": "python", "unit": "python"},
    {"name": "pod", "port": 8002},
    {"name": "reports", "port": 8003},
    {"name": "consumer", "unit": "consumer"},
]
WAITS = {"web php", "web sessions", "php sessions", "web python", "web ledger", "python ledger",
         "pod stock", "reports audit", "web reports", "web audit", "consumer mailer",
         "edge web", "edge python", "edge ledger"}
# A consumer stops with its queue, but it has no request that waits for that.
UNDECIDED = {"consumer queue"}
FILES = {
    "nginx.conf": """daemon off; worker_processes 2; pid /run/nginx.pid; error_log stderr; events {}
        http { access_log off; server { listen 8001;
            location /python { proxy_pass http://unix:/run/python.sock; }
            location /outer { proxy_pass http://127.0.0.1:8003; }
            location /php { include /etc/nginx/fastcgi_params; fastcgi_param SCRIPT_FILENAME /run/index.php;
                            fastcgi_pass unix:/run/php.sock; } } }""",
    "edge.conf": """daemon off; pid /run/edge.pid; error_log stderr; events {}
        http { access_log off; upstream web { server APP:8001; keepalive 8; }
            proxy_http_version 1.1; proxy_set_header Connection "";
            server { listen 8000; location / { proxy_pass http://web; } } }""",
    # Each worker is replaced after about 20 s.
    "php-fpm.conf": "[global]\nerror_log = /proc/self/fd/2\n[www]\nuser = www-data\nlisten = /run/php.sock\n"
    "listen.mode = 0666\npm = static\npm.max_children = 3\npm.max_requests = 200\nclear_env = no\n",
    "index.php": """<?php $redis = pfsockopen(getenv("DATA"), 6379);
        fwrite($redis, "GET visitor:" . rand() . "\\r\\n"); fread($redis, 256); echo "ok";""",
}


def start(network: Network) -> None:
    for name, text in FILES.items():
        Path("/run", name).write_text(text.replace("APP", network.addresses["app"]))
    data = network.addresses["data"]
    addresses = [f"{host.upper()}={network.addresses[host]}" for host in HOSTS]
    env = ["env", *addresses, "PYTHONDONTWRITEBYTECODE=1"]
    waiters = [*env, sys.executable, SOURCE / "apps/waiters.py"]
    for name, port in STORES.items():
        network.start("data", name, *RELAY, f":{port}")
    for name, port in REDIS.items():
        network.start("data", name, "redis-server", "--port", port, "--save", "", "--protected-mode", "no")
    retry(lambda: network.connect("users", "data", REDIS["queue"]))
    network.start("app", "php", *env, "php-fpm8.2", "--nodaemonize", "--fpm-config", "/run/php-fpm.conf")
    gunicorn = ["gunicorn", "--workers=3", "--bind=unix:/run/python.sock", f"--chdir={SOURCE / 'apps'}"]
    network.start("app", "python", *env, *gunicorn, "waiters")
    network.start("app", "web", "nginx", "-c", "/run/nginx.conf")
    network.start("edge", "edge", "nginx", "-c", "/run/edge.conf")
    network.add_container("app", "pod", 8002, 80)
    network.start_container("app", "pod", *RELAY, ":80", f"{data}:{STORES['stock']}")
    network.start("app", "reports", *waiters, "reports")
    network.start("app", "consumer", *waiters, "consumer")
    network.start("users", "users", *waiters, "users")


def catalog(network: Network) -> dict[str, Any]:
    on_data = [{"name": name, "port": port, "hosts": ["data"]} for name, port in (STORES | REDIS).items()]
    hosts = [{"name": host, "site": SITE, "addresses": [network.addresses[host]]} for host in HOSTS]
    on_app = [{"hosts": ["app"], **service} for service in ON_APP]
    on_edge = {"name": "edge", "port": 8000, "hosts": ["edge"]}
    return {"hosts": hosts, "services": [*on_data, *on_app, on_edge]}


def keep(cluster: Deployment, out: Path) -> None:
    shutil.copytree(LOGS, out / "logs")
    (out / "agents.json").write_text(json.dumps({host: cluster.agent_metrics(host) for host in HOSTS}))
    (out / "map.json").write_text(cluster.command("map", "--with-evidence"))
    for folder in Path("/var/lib/ripplemap").glob("*/collector-*/**/flows"):
        shutil.copytree(folder, out / "records" / folder.relative_to("/var/lib/ripplemap"))


def ask_for_a_test(cluster: Deployment) -> None:
    """The pair's chain has three steps, one of which is over a Unix socket."""

    def is_blocked_by(*obstacles: str) -> None:
        state = cluster.ask("why", "edge", "ledger")["state"]
        if state["obstacle"] not in obstacles:
            raise RuntimeError(state["summary"])

    cluster.command("budget", "ledger", "exempt")
    cluster.command("resume")
    retry(lambda: is_blocked_by("exempt"))
    assert cluster.ask("test", "edge", "ledger", "--no-wait")["state"] == "blocked"
    cluster.command("budget", "ledger", "full")
    retry(lambda: is_blocked_by("", "holds-stopped", "no-holds", "few-holds", "short-holds"))
    began = time.monotonic()
    try:
        answer = json.loads(cluster.command_within(PATIENCE_S, "test", "edge", "ledger", "--format=json"))
        assert answer["state"] == "proved", answer
    except CommandFailed as error:
        assert error.code in UNSETTLED, error
        state = cluster.ask("why", "edge", "ledger")["state"]
        assert state["state"] in ("testing", "blocked", "proved") and state["obstacle"] != "exempt", state
        blame_stalls_or_fail(f"a proof by `test`: {str(error)[-200:]}", LOGS, time.monotonic() - began)
    else:
        again = cluster.ask("test", "edge", "ledger", "--no-wait")
        assert again["state"] == "testing", "it repeats the proof"
    print(f"`test` took {time.monotonic() - began:.0f} s", flush=True)


def main() -> None:
    LOGS.mkdir()
    network = Network([*HOSTS, "users", *MACHINES], LOGS)
    start(network)
    install(Path(os.environ.get("BIN_DIR", BIN_DIR)) / "ripplemap")
    cluster = Deployment(network, catalog(network))
    began = time.monotonic()
    ask_for_a_test(cluster)
    proved: set[str] = set()
    while True:
        time.sleep(5)
        for edge in json.loads(cluster.command("map"))["edges"]:
            if edge["kind"] == "depends" and (pair := f"{edge['from']} {edge['to']}") not in proved:
                proved.add(pair)
                print(f"{pair} after {time.monotonic() - began:.0f} s", flush=True)
        if WAITS <= proved or time.monotonic() > began + PATIENCE_S:
            break
    if len(sys.argv) > 1:
        keep(cluster, Path(sys.argv[1]))
    assert proved - UNDECIDED <= WAITS, f"false: {proved - UNDECIDED - WAITS}"
    cluster.command("verify")
    if WAITS - proved:
        blame_stalls_or_fail(", ".join(sorted(WAITS - proved)), LOGS, time.monotonic() - began)


if __name__ == "__main__":
    enter_sandbox()
    main()

"""A caller times its own calls to a slow server, which then dies. Then a forbidden call begins."""

import csv
import ctypes
import json
import math
import os
import shutil
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Any

from deployment import MACHINES, PACKAGING
from identity_scenes import RELAY, Estate
from sandbox import enter_sandbox, run
from stack import SOURCE

sys.path.append(str(SOURCE.parent / "operator"))
from page import Page, serve  # noqa: E402

PACED = [sys.executable, "-B", SOURCE / "apps/paced.py"]
CURL = ["curl", "--silent", "--fail-with-body", "--noproxy", "*"]
CALLS_PER_S = 10
CLIENTS = Path("/run/ripplemap-cluster/clients")
SERVICES: list[dict[str, Any]] = [
    {"name": "orders", "unit": "orders", "labels": {"tier": "1"}},
    {"name": "search", "unit": "search", "labels": {"tier": "1"}},
    {"name": "quotes", "port": 6000, "hosts": ["data"]},
]
RULE = {"name": 'no "audit"', "from": "tier=1", "calls": "audit"}


class Prometheus:
    """It runs on the shipped files, but more often, and with every controller as a target."""

    def __init__(self, estate: Estate) -> None:
        self._network = estate.network
        self._folder = Path(shutil.copytree(CLIENTS / "reader", "/run/prometheus"))
        shutil.copy(PACKAGING / "prometheus/alerts.yaml", self._folder)
        self._targets = [f"{self._network.addresses[machine]}:7442" for machine in MACHINES]
        config = (PACKAGING / "prometheus/edges.yaml").read_text().replace("30s", "3s")
        config = config.replace('["CONTROLLER:7442"]', json.dumps(self._targets))
        (self._folder / "edges.yaml").write_text(config + "global: {evaluation_interval: 3s}\n")
        options = [f"--config.file={self._folder}/edges.yaml", f"--storage.tsdb.path={self._folder}/data"]
        options.append("--web.listen-address=127.0.0.1:9090")
        self._network.start("users", "prometheus", "prometheus", *options)

    def _get(self, *arguments: object) -> str:
        return self._network.run("users", *CURL, *arguments)

    def values(self, query: str) -> list[float]:
        answer = self._get("http://127.0.0.1:9090/api/v1/query", "--data-urlencode", f"query={query}")
        return [float(series["value"][1]) for series in json.loads(answer)["data"]["result"]]

    def lint_a_scrape(self) -> None:
        token = f"Authorization: Bearer {(self._folder / 'reader.token').read_text().strip()}"
        url = f"https://{self._targets[0]}/api/v1/metrics"
        text = self._get("--cacert", self._folder / "authority.pem", "--header", token, url)
        run("promtool", "check", "metrics", stdin=text)


def check_exit_code() -> int:
    config = {"RIPPLEMAP_CONFIG": str(CLIENTS / "reader/config.yaml")}
    command = ["ip", "netns", "exec", MACHINES[0], "ripplemap", "check"]
    return subprocess.run(command, env=os.environ | config, check=False).returncode


def compare_cause_with_the_page(estate: Estate) -> None:
    """The figures move every ten seconds, so the two may take a few tries to agree."""
    with open(f"/run/netns/{MACHINES[0]}") as network:
        assert ctypes.CDLL(None).setns(network.fileno(), 0) == 0
    with serve(f"--config={CLIENTS}/reader/config.yaml") as (url, token), Page(url) as page:
        page.open(f"token={token}")

        def agree() -> bool:
            page.open("/cause?service=orders")
            lines = [line.text for line in page.find_all(".headline")]
            causes, evidence = (
                [[cell.text for cell in row.find_elements("css selector", "td")] for row in rows]
                for rows in (body.find_elements("css selector", "tr") for body in page.find_all("tbody"))
            )
            said = estate.cluster.command("cause", "orders")
            sheet = estate.cluster.command("cause", "orders", "--format=csv")
            rows = list(csv.DictReader(sheet.splitlines()))
            columns = ("from", "to", "change", "wait", "evidence")
            return (
                said.startswith("\n".join(lines) + "\n\n")
                and page.find(".unknowns summary").text in said
                and [[row[0], row[1], row[3]] for row in causes]
                == [[row["cause"], row["change"], row["affected"]] for row in rows if row["since"]]
                and evidence == [[row[key] for key in columns] for row in rows if row["to"]]
            )

        estate.wait_for("the page to equal the command", agree)


def play() -> None:
    estate = Estate(SERVICES)
    network, cluster = estate.network, estate.cluster
    Path("/run/rules.json").write_text(json.dumps(estate.catalog(SERVICES) | {"never": [RULE]}))
    cluster.command("catalog", "apply", "/run/rules.json")
    server = network.start("data", "quotes", *PACED, 6000)
    network.start("app", "orders", *PACED, network.addresses["data"], 6000)
    prometheus = Prometheus(estate)

    def now() -> dict[str, float]:
        edges = cluster.ask("health", "orders").get("edges", [])
        return dict(edges[0].get("now", {})) if edges else {}

    def is_every_call(figure: str) -> bool:
        return math.isclose(now().get(figure, 0), CALLS_PER_S, rel_tol=0.1)

    estate.wait_for("the rate", lambda: is_every_call("requests_per_s"))
    lines = network.log_of("app", "orders").read_text().splitlines()
    median_s = statistics.median(float(line.split()[1]) for line in lines)
    assert math.isclose(now()["p50_ms"] / 1000, median_s, rel_tol=0.2), (now(), median_s)
    estate.wait_for("a past", lambda: cluster.ask("cause")["judged_edge_count"] > 0)
    assert cluster.command("cause").startswith("No call is failing")
    assert check_exit_code() == 0
    assert not prometheus.values('ALERTS{alertstate="firing"}')
    before = str(cluster.ask("check")["version"])

    server.kill()
    network.start("app", "search", *RELAY, "-", estate.store("audit"))
    alert = f'ALERTS{{alertname="RipplemapRuleBroken", alertstate="firing", rule={json.dumps(RULE["name"])}}}'
    estate.wait_for("the alert", lambda: prometheus.values(alert) == [1])
    assert check_exit_code() == 2
    for since in (before, "1h"):
        changes = cluster.ask("diff", since)["changes"]
        assert sum((change["from"], change["to"]) == ("search", "audit") for change in changes) == 1, changes
    estate.wait_for("the refusals", lambda: is_every_call("refusals_per_s"))
    print(said := cluster.command("health"))
    assert said.startswith("Connections to quotes are failing.")

    alert = 'ALERTS{alertname="RipplemapCauseFound", alertstate="firing", service="quotes"}'
    estate.wait_for("the cause's alert", lambda: prometheus.values(alert) == [1])
    assert cluster.command("cause").startswith("The likeliest cause is quotes: connections to it have failed")

    prometheus.lint_a_scrape()
    seconds = "traces_service_graph_request_client_seconds"
    means = prometheus.values(f'{seconds}_sum / {seconds}_count{{client="orders", server="quotes"}}')
    assert len(means) == len(MACHINES)
    assert all(math.isclose(mean, median_s, rel_tol=0.3) for mean in means), (means, median_s)
    dashboard = json.loads((PACKAGING / "grafana/edges.json").read_text())
    assert prometheus.values(dashboard["templating"]["list"][1]["query"].removeprefix("query_result"))
    for panel in dashboard["panels"]:
        service = "quotes" if " to " in panel["title"] else "orders"
        values = prometheus.values(panel["targets"][0]["expr"].replace("$service", service))
        assert any(value > 0 for value in values), panel["title"]
    compare_cause_with_the_page(estate)


if __name__ == "__main__":
    enter_sandbox()
    play()

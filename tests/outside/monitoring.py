"""Asks what a dashboard or an alert would: each edge's health and metrics, the rules, and what changed."""
import random
import re
import time
from typing import TYPE_CHECKING

from history import Json

if TYPE_CHECKING:
    from cluster import Cluster

BROKEN = {"name": "a call that is made", "from": ["spared"], "calls": ["db"]}
RULES = [
    BROKEN,
    {"name": "a neighbour's call", "from": ["mid-north"], "calls": ["decoy-north"]},
    {"name": "a call that nobody waits for", "from": ["front-*"], "depends_on": ["audit-*"]},
]
FAILING = ["db", "frugal", "mid-east", "mid-west", "cache-east", "cache-north", "audit-east", "audit-west"]
FAILING += ["managed"]
REQUESTS = re.compile(r'^traces_service_graph_request_total\{client="(.*?)".*server="(.*?)".* (\S+)$', re.M)


def rates_in(found: Json) -> list[Json]:
    """The guess and the range of each call that has a named caller, and of each service."""
    proved = [e for e in found["edges"] if e["kind"] == "calls"]
    seen = [u for u in found["unexplained"] if u.get("from") and u.get("to")]
    rates = [(e["from"], e["to"], e["calls_per_s"], e.get("calls_range", {})) for e in proved]
    rates += [(u["from"], u["to"], u["requests_per_s"], u.get("requests_range", {})) for u in seen]
    rates += [
        ("anyone", name, found["requests_per_s"].get(name, 0), ends)
        for name, ends in found.get("request_ranges", {}).items()
    ]
    return [{"pair": pair, "guess": guess, **ends} for *pair, guess, ends in rates]


def monitor(cluster: "Cluster") -> None:
    controller = random.choice(cluster.role("controller"))
    if health := cluster.https(controller, "health?limit=1000"):
        cluster.log("health", node=controller, edges=health["edges"], notes=health["notes"])
    if metrics := cluster.fetch(controller, "metrics"):
        cluster.log("metrics", node=controller, requests=REQUESTS.findall(metrics))
    if check := cluster.https(controller, "check"):
        cluster.log("check", node=controller, rules=check["rules"])
    if found := cluster.https(controller, "map?rates=current"):
        cluster.log("rates", node=controller, rates=rates_in(found))
    if radius := cluster.https(controller, f"blast-radius?name={(name := random.choice(FAILING))}"):
        cluster.log("radius", name=name, affected=radius["affected"], suspects=radius["suspects"])
    since = int(time.time() - random.uniform(5, 300))
    if diff := cluster.https(controller, time.strftime("diff?limit=1000&since=%FT%TZ", time.gmtime(since))):
        added = [[c["from"], c["to"], c["kind"]] for c in diff["changes"] if c["change"] == "added"]
        cluster.log("diff", since=since, versions=[diff["from_version"], diff["to_version"]], added=added)

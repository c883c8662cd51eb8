"""Asks what a dashboard or an alert would: each edge's health and metrics, the rules, and what changed."""
import random
import re
import time
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from cluster import Cluster

BROKEN = {"name": "a call that is made", "from": ["spared"], "calls": ["db"]}
RULES = [
    BROKEN,
    {"name": "a neighbour's call", "from": ["mid-north"], "calls": ["decoy-north"]},
    {"name": "a call that nobody waits for", "from": ["front-*"], "depends_on": ["audit-*"]},
]
FAILING = ["db", "frugal", "mid-east", "mid-west", "cache-east", "cache-north", "audit-east", "audit-west"]
REQUESTS = re.compile(r'^traces_service_graph_request_total\{client="(.*?)".*server="(.*?)".* (\S+)$', re.M)


def monitor(cluster: "Cluster") -> None:
    controller = random.choice(cluster.role("controller"))
    if health := cluster.https(controller, "health?limit=1000"):
        cluster.log("health", node=controller, edges=health["edges"], notes=health["notes"])
    if metrics := cluster.fetch(controller, "metrics"):
        cluster.log("metrics", node=controller, requests=REQUESTS.findall(metrics))
    if check := cluster.https(controller, "check"):
        cluster.log("check", node=controller, rules=check["rules"])
    if found := cluster.https(controller, "map?rates=current"):
        proved = [(e["from"], e["to"], e["calls_per_s"]) for e in found["edges"] if e["kind"] == "calls"]
        seen = [(u.get("from"), u.get("to"), u["requests_per_s"]) for u in found["unexplained"]]
        known = [call for call in proved + seen if all(call)]
        cluster.log("rates", node=controller, calls=known, services=found["requests_per_s"])
    if radius := cluster.https(controller, f"blast-radius?name={(name := random.choice(FAILING))}"):
        cluster.log("radius", name=name, affected=radius["affected"], suspects=radius["suspects"])
    since = int(time.time() - random.uniform(5, 300))
    if diff := cluster.https(controller, time.strftime("diff?limit=1000&since=%FT%TZ", time.gmtime(since))):
        added = [[c["from"], c["to"], c["kind"]] for c in diff["changes"] if c["change"] == "added"]
        cluster.log("diff", since=since, versions=[diff["from_version"], diff["to_version"]], added=added)

"""What stack.json says of the shop: where each service runs, and whom it really calls."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

SOURCE = Path(__file__).resolve().parent
STACK_FILE = SOURCE / "stack.json"
STACK: dict[str, Any] = json.loads(STACK_FILE.read_text())
SERVICES: dict[str, Any] = {service["name"]: service for service in STACK["services"]}
DOMAIN = "shop.test"
USERS_HOST = "outside"
# Their programs all run in one cgroup.
PLAIN_HOSTS = ["app3", "data2"]

DATABASES = ["users-db", "orders-db", "products-db"]
REDIS = ["sessions", "cache"]
THREADED_FLASK = ["storefront", "auth", "orders", "inventory"]
PREFORK_FLASK = ["reviews", "fraud", "mailer"]
EXPRESS = ["cart", "catalog", "payments", "pricing", "search"]
GO = ["tax", "shipping", "notifier"]
CONTAINER = "shipping"
# It has no port. A mesh file can't say so, and has the queue call it instead: see as_in_the_mesh_file.
CONSUMER = "notifier"
# Each tier needs the one before it when it starts.
TIERS = {
    "data": ["dns", *DATABASES, *REDIS, "queue"],
    "apps": ["pooler", *THREADED_FLASK, *PREFORK_FLASK, *EXPRESS, *GO],
    "edge": ["balancer", "gateway"],
}
# The probability that stack.json gives a name lookup that is made only when a pool opens a connection.
ON_RECONNECT = 0.001

Pair = tuple[str, str]


def as_in_the_mesh_file(pair: Pair) -> Pair:
    """Turns a call between the queue and its consumer around. It is its own inverse."""
    return (pair[1], pair[0]) if set(pair) == {"queue", CONSUMER} else pair


def configured_calls() -> Iterator[tuple[Pair, Any]]:
    for name, service in SERVICES.items():
        for steps in service["endpoints"].values():
            for call in (call for step in steps for call in step.get("calls", [])):
                yield as_in_the_mesh_file((name, call["to"].split("/")[0])), call


CALLS = {pair for pair, call in configured_calls() if call.get("probability") != ON_RECONNECT}
RECONNECT_LOOKUPS = {pair for pair, _ in configured_calls()} - CALLS
AWAITED_CALLS = {pair for pair, call in configured_calls() if call.get("wait", True)}
HTTP_SERVERS = {"gateway", "balancer", CONTAINER, *THREADED_FLASK, *PREFORK_FLASK, *EXPRESS}


def pairs_without_pools() -> set[Pair]:
    """Those that chains of new connections join, once no HTTP connection is kept alive."""
    calls = {pair for pair, call in configured_calls() if pair[1] in HTTP_SERVERS or not call.get("reuse")}
    pairs = {pair for pair in calls if pair[0] in HTTP_SERVERS}
    for _ in SERVICES:
        pairs |= {(first, last) for first, middle in pairs for caller, last in calls if caller == middle}
    return pairs


def catalog(addresses: dict[str, str]) -> dict[str, Any]:
    """All that Ripplemap is told."""
    services: list[dict[str, Any]] = []
    for tier, names in TIERS.items():
        for name in names:
            known_by = {"command": name} if name == CONSUMER else {"port": SERVICES[name]["port"]}
            services.append({"name": name, "hosts": SERVICES[name]["hosts"], "labels": {"tier": tier}})
            services[-1].update(known_by)
    hosts = sorted({host for service in services for host in service["hosts"]})
    site = STACK["sites"][0]
    return {
        "hosts": [{"name": host, "site": site, "addresses": [addresses[host]]} for host in hosts],
        "services": services,
    }

"""Makes up two versions of a large map, for timing the API and the page. Its statistics are not real."""

import itertools
import random
from typing import Any

Json = dict[str, Any]
SITES = ["east", "west", "north"]
TEAM_SIZE = 100
HUBS = 20
WAITS = {"experiment": "e-0", "statistic": 30, "threshold": 20, "share": 0.5}


def make_catalog(rng: random.Random, services: int) -> Json:
    hosts = [
        {"name": f"host-{i}", "site": SITES[i % len(SITES)], "addresses": [f"10.0.{i // 256}.{i % 256}"]}
        for i in range(services * 3 // 8)
    ]
    return {
        "hosts": hosts,
        "services": [
            {
                "name": f"service-{i}",
                "port": 10000 + i,
                "hosts": [host["name"] for host in rng.sample(hosts, rng.randint(1, 4))],
                "labels": {"team": f"team-{i // TEAM_SIZE}"},
            }
            for i in range(services)
        ],
    }


def pick_callee(rng: random.Random, caller: int, services: int) -> int:
    """Mostly a team mate, often a hub, sometimes any service."""
    teammate = min(services - 1, caller // TEAM_SIZE * TEAM_SIZE + rng.randrange(TEAM_SIZE))
    hub = min(HUBS, int(rng.paretovariate(1))) - 1
    return rng.choices([teammate, hub, rng.randrange(services)], [6, 3, 1])[0]


def make_edges(rng: random.Random, services: int, count: int) -> list[Json]:
    keys: set[tuple[int, int, str]] = set()
    while len(keys) < count:
        caller = rng.randrange(services)
        callee = pick_callee(rng, caller, services)
        if caller != callee:
            keys.add((caller, callee, rng.choices(["calls", "reaches", "precedes"], [6, 3, 1])[0]))
    return [
        {
            "from": f"service-{caller}",
            "to": f"service-{callee}",
            "kind": kind,
            "experiment": f"e-{serial:x}",
            "statistic": rng.uniform(20, 60),
            "threshold": 20,
            "calls_per_request": rng.betavariate(0.7, 1),
            "calls_per_s": rng.lognormvariate(2, 2),
            **({"waits": WAITS} if kind == "calls" and rng.random() < 0.7 else {}),
            "lag_ms": rng.lognormvariate(0, 1),
            "first_confirmed": "2027-01-01T00:00:00Z",
            "last_confirmed": "2027-01-02T00:00:00Z",
        }
        for serial, (caller, callee, kind) in zip(itertools.count(), sorted(keys))
    ]


def make_versions(seed: int, services: int, edges: int) -> list[Json]:
    rng = random.Random(seed)
    catalog = make_catalog(rng, services)
    names = [service["name"] for service in catalog["services"]]
    newer: Json = {
        "version": 2,
        "format": 2,
        "catalog": catalog,
        "edges": make_edges(rng, services, edges),
        "requests_per_s": {name: rng.lognormvariate(4, 2) for name in names},
        "untested": [{"service": name, "reason": "quiet"} for name in rng.sample(names, services // 10)],
        "unresolved": [
            {"from": rng.choice(names), "to": rng.choice(names), "reason": "neighbours", "statistic": 30}
            for _ in range(services)
        ],
        "unexplained": [
            {
                "host": rng.choice(catalog["hosts"])["name"],
                "to": rng.choice(names),
                "transport": "tcp",
                "connections_per_s": rng.expovariate(1),
                **({"from": rng.choice(names)} if i % 10 == 0 else {"candidates": rng.sample(names, 7)}),
            }
            for i in range(11 * services)
        ],
    }
    return [{**newer, "version": 1, "edges": rng.sample(newer["edges"], edges * 9 // 10)}, newer]

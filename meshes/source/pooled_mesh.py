#!/usr/bin/env python3
"""Prints a random mesh that is full of pooled neighbours, and unlike those of `ripplemesh generate`.

The seed also draws the mesh's habits: how crowded its hosts are, and how it pools. Many endpoints have one
caller, so pools are often the only way into them.
"""

import argparse
import json
import math
import random
from collections import defaultdict
from collections.abc import Iterator

from builder import FIRST_PORT, REPLY, Json, together, work

SERVICES = 260
LEVELS = 5
POPULAR_LEAVES = 6
NEAR = 18  # services whose numbers differ by less than this tend to share hosts, and call each other
MOST_CALLS_PER_S = 300


class Generator:
    def __init__(self, seed: int, neighbour_pooling: float, client_rate: float, workers: int | None) -> None:
        self.dice = dice = random.Random(seed)
        self.neighbour_pooling = neighbour_pooling
        self.client_rate = client_rate
        self.workers = workers
        self.pooling = dice.choice([0.1, 0.3, 0.85, 0.85])
        self.wholly_pooled = dice.choice([0.3, 0.6, 1])
        self.pools_by_pair = dice.random() < 0.5
        self.reuse: dict[tuple[int, int], float] = {}
        self.sites = ["east", "west"][: dice.choice([1, 2, 2])]
        instances = dice.choice([[1, 1, 1, 2, 3], [1, 2, 2, 3, 4], [2, 2, 3]])
        self.hosts = SERVICES * sum(instances) // len(instances) // dice.choice([4, 7, 10])
        self.levels = [dice.randrange(LEVELS) for _ in range(SERVICES)]
        self.popular = [i for i, level in enumerate(self.levels) if level == LEVELS - 1][:POPULAR_LEAVES]
        self.services = [self.place(i, dice.choice(instances)) for i in range(SERVICES)]
        self.rates: dict[str, float] = defaultdict(float)
        self.clients: list[Json] = []

    def place(self, service: int, instances: int) -> Json:
        home = service * self.hosts // SERVICES
        return {
            "name": f"s{service}",
            "port": FIRST_PORT + service,
            "hosts": [f"h{h % self.hosts}" for h in self.dice.sample(range(home - 2, home + 3), instances)],
            "prefer_local_site": self.dice.random() < 0.8,
            "multiplex": self.dice.random() < 0.2,
            "handshake_turns": self.dice.choice([0, 0, 0, 0, 1, 2]),
            "process": "shared" if self.dice.random() < 0.15 else f"s{service}",
            "endpoints": {f"e{i}": [] for i in range(self.dice.randint(1, 4))},
            **self.limit(),
        }

    def limit(self) -> Json:
        drawn = self.dice.choice([32, 64]) if self.dice.random() < 0.2 else 0
        workers = drawn if self.workers is None else self.workers
        return {"workers": workers} if workers else {}

    def work(self, usual_ms: float) -> Json:
        return work(round(usual_ms * self.dice.lognormvariate(0, 0.7), 3), self.dice.choice([0.1, 0.3, 0.6]))

    def add_client(self, target: str) -> None:
        rate = round(self.dice.lognormvariate(math.log(self.client_rate), 1), 2)
        self.rates[target] += rate
        self.clients.append(
            {
                "name": f"client{len(self.clients)}",
                "hosts": [f"edge-{site}" for site in self.sites],
                "rate": rate,
                "arrivals": "periodic" if self.dice.random() < 0.15 else "poisson",
                "steps": [together({"to": target})],
            }
        )

    def draw_reuse(self, caller: int, callee: int) -> float:
        neighbours = set(self.services[caller]["hosts"]) & set(self.services[callee]["hosts"])
        reuse = 0.0
        if self.dice.random() < max(self.pooling, self.neighbour_pooling if neighbours else 0):
            reuse = 1 if self.dice.random() < self.wholly_pooled else self.dice.choice([0.5, 0.8, 0.9, 0.99])
        return self.reuse.setdefault((caller, callee), reuse) if self.pools_by_pair else reuse

    def call(self, caller: int, callee: int, rate: float) -> Json:
        target = f"s{callee}/{self.dice.choice(list(self.services[callee]['endpoints']))}"
        chance = min(self.dice.choice([1, 1, 1, 0.5, 0.1]), MOST_CALLS_PER_S / max(rate, 1))
        count = self.dice.choice([2, 3]) if self.dice.random() < 0.08 else 1
        self.rates[target] += rate * chance * count
        return {
            "to": target,
            "probability": chance,
            "count": count,
            "wait": self.dice.random() > 0.08,
            "reuse": self.draw_reuse(caller, callee),
        }

    def steps(self, caller: int, rate: float) -> Iterator[Json]:
        dice = self.dice
        if dice.random() < 0.85:
            yield self.work(0.3)
        near = [i for i in range(SERVICES) if abs(i - caller) < NEAR and self.levels[i] > self.levels[caller]]
        if not near:
            yield self.work(0.7)
            return
        groups = dice.choice([1, 1, 2, 3])
        replies_before = dice.randrange(groups) if dice.random() < 0.08 else groups
        for group in range(groups):
            if group == replies_before:
                yield REPLY
            size = dice.choice([1, 1, 2])
            callees = [dice.choice(self.popular if dice.random() < 0.3 else near) for _ in range(size)]
            yield together(*(self.call(caller, callee, rate) for callee in callees))
            if dice.random() < 0.6:
                yield self.work(0.1)

    def mesh(self) -> Json:
        for service in sorted(range(SERVICES), key=self.levels.__getitem__):
            for name, steps in self.services[service]["endpoints"].items():
                target = f"s{service}/{name}"
                if self.levels[service] == 0 or (self.rates[target] == 0 and self.dice.random() < 0.4):
                    self.add_client(target)
                steps.extend(self.steps(service, self.rates[target]))
        hosts = [{"name": f"h{i}", "site": self.dice.choice(self.sites)} for i in range(self.hosts)]
        return {
            "format": 1,
            "name": "pooled",
            "sites": self.sites,
            "links": [{"between": self.sites, "round_trip_ms": 10}] if len(self.sites) == 2 else [],
            "hosts": hosts + [{"name": f"edge-{site}", "site": site} for site in self.sites],
            "services": self.services,
            "clients": self.clients,
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--neighbour-pooling", type=float, default=0.6, help="share of calls to a neighbour that are pooled"
    )
    parser.add_argument("--client-rate", type=float, default=15, help="the median client's requests a second")
    parser.add_argument("--workers", type=int, help="of every instance, or 0 for no limit")
    args = parser.parse_args()
    print(json.dumps(Generator(args.seed, args.neighbour_pooling, args.client_rate, args.workers).mesh()))


if __name__ == "__main__":
    main()

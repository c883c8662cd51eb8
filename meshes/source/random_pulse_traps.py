#!/usr/bin/env python3
"""Prints a mesh of random scenes with steady pauses and group commits, where moved arrivals matter."""

import argparse
import random

from builder import REPLY, Json, Scene, batch, to, together, work
from random_mesh import print_random_mesh

SCENES = 20
SERVICES = "abcde"
# An endpoint calls only later ones. Each service has two, so services can form cycles.
ENDPOINTS = [f"{service}/{endpoint}" for endpoint in "01" for service in SERVICES]


class RandomScene:
    def __init__(self, scene: Scene, dice: random.Random, workers: bool) -> None:
        self._scene = scene
        self._dice = dice
        self._workers = workers
        self._sigma = dice.choice([0.01, 0.05, 0.2])
        self._reuse = dice.choice([0, 0.5, 1])

    def write(self) -> None:
        dice = self._dice
        for host in "123":
            clock = {"offset_ms": dice.choice([0, 0, round(dice.uniform(-10, 10), 1)])}
            self._scene.host(host, clock=clock, timestamp_resolution_us=dice.choice([1, 1, 1, 1000]))
        for service in SERVICES:
            tick_ms = dice.choice([None, 5, 10, round(dice.uniform(4, 30), 1)])
            endpoints = {endpoint: self._endpoint(f"{service}/{endpoint}", tick_ms) for endpoint in "01"}
            fields: Json = {"multiplex": dice.random() < 0.2, "handshake_turns": dice.choice([0, 0, 0, 1, 2])}
            if self._workers and dice.random() < 0.5:
                fields["workers"] = dice.choice([2, 4, 8])
            self._scene.service(service, dice.choice(["1", "2", "3", "12"]), endpoints=endpoints, **fields)
        for _ in range(dice.randint(1, 3)):
            turns = dice.randint(2, 4)
            steps = [step for _ in range(turns) for step in (self._calls(ENDPOINTS), self._work())]
            self._scene.client(*steps, **self._pace())

    def _pace(self) -> Json:
        rate = self._dice.choice([2, 10, 20])
        timer = {"arrivals": "periodic", "rate": rate, "phase_ms": self._dice.randrange(50)}
        paces: list[Json] = [{"users": 1}, timer, {"rate": rate}, {"rate": rate, "signal": "rush"}]
        return self._dice.choice(paces)

    def _work(self) -> Json:
        return work(round(self._dice.expovariate(1 / 3) + 0.05, 2), self._sigma)

    def _calls(self, callees: list[str]) -> Json:
        dice = self._dice
        chosen = dice.sample(callees, min(len(callees), dice.choice([1, 1, 1, 2])))
        return together(*(
            to(callee, wait=dice.random() > 0.25, count=dice.choice([1, 1, 1, 2, 3]), reuse=self._reuse)
            for callee in chosen
        ))

    def _endpoint(self, name: str, tick_ms: float | None) -> list[Json]:
        dice = self._dice
        callees = [later for later in ENDPOINTS[ENDPOINTS.index(name):] if later[0] != name[0]]
        steps = [batch(tick_ms) if tick_ms and dice.random() < 0.7 else self._work()]
        if callees and dice.random() < 0.5:
            steps.insert(dice.randrange(2), self._calls(callees))
        if callees and dice.random() < 0.25:
            steps += [REPLY, self._work(), self._calls(callees)]
        return steps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", action="store_true", help="limit the workers of half of the services")
    print_random_mesh(
        "random-pulse-traps",
        SCENES,
        parser,
        lambda scene, dice, args: RandomScene(scene, dice, args.workers).write(),
    )


if __name__ == "__main__":
    main()

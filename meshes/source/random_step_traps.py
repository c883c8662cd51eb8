#!/usr/bin/env python3
"""Prints a mesh of random scenes in which replies that nobody waits for often come just before an output."""

import argparse
import random

from builder import REPLY, Json, Scene, batch, to, together, work
from random_mesh import print_random_mesh

SERVICES = "abcde"
# An endpoint calls only later ones.
ENDPOINTS = [f"{service}/{endpoint}" for service in SERVICES for endpoint in "01"]
PACES: list[Json] = [{"users": 1}, {"arrivals": "periodic", "rate": 5}, {"rate": 4}, {"rate": 4}]


class RandomScene:
    def __init__(self, scene: Scene, dice: random.Random, workers: bool) -> None:
        self._scene = scene
        self._dice = dice
        self._workers = workers
        self._sigma = dice.choice([0.01, 0.05, 0.3])
        self._reuse = dice.choice([0, 1, 1])

    def write(self) -> None:
        dice = self._dice
        for service in SERVICES:
            self._service(service, dice.choice("1234"))
        for target in ["a/0", *dice.sample(ENDPOINTS[:7], 2)]:
            pace = dice.choice(PACES)
            steps = [self._calls([target]) for _ in range(dice.choice([1, 1, 2]))]
            if dice.random() < 0.3:
                steps.insert(0, self._calls(ENDPOINTS))
            self._scene.client(*steps, work(150, self._sigma), **pace)

    def _service(self, name: str, host: str) -> None:
        dice = self._dice
        tick_ms = dice.choice([None, None, None, 5, 20])
        fields: Json = {"multiplex": dice.random() < 0.2, "handshake_turns": dice.choice([0, 0, 0, 1])}
        if self._workers and name == SERVICES[-1]:
            fields["workers"] = 1
        endpoints = {key: self._endpoint(f"{name}/{key}", tick_ms, "workers" in fields) for key in "01"}
        self._scene.service(name, host, endpoints=endpoints, instant=True, process=name, **fields)
        if dice.random() < 0.25:
            others = [endpoint for endpoint in ENDPOINTS if endpoint[0] != name]
            job = [step for _ in range(3) for step in (self._calls(others), self._work())]
            self._scene.client(*job, on=host, process=name, rate=5, arrivals="periodic")

    def _work(self) -> Json:
        return work(round(self._dice.expovariate(1 / self._dice.choice([0.3, 1, 3])) + 0.02, 2), self._sigma)

    def _calls(self, callees: list[str]) -> Json:
        dice = self._dice
        calls = [
            to(callee, wait=dice.random() > 0.35, count=dice.choice([1, 1, 1, 1, 2]))
            for callee in dice.sample(callees, min(len(callees), dice.choice([1, 1, 1, 2])))
        ]
        return together(*(each | {"reuse": self._reuse} for each in calls))

    def _endpoint(self, name: str, tick_ms: float | None, limited: bool) -> list[Json]:
        dice = self._dice
        callees = [later for later in ENDPOINTS[ENDPOINTS.index(name):] if later[0] != name[0]]
        steps = [batch(tick_ms) if tick_ms and not limited and dice.random() < 0.6 else self._work()]
        for _ in range(dice.choice([1, 1, 2] if name[-1] == "0" else [0, 1]) if callees else 0):
            place = dice.choice([0, len(steps)])
            steps[place:place] = [self._calls(callees), self._work()]
        if callees and dice.random() < 0.15:
            steps += [REPLY, self._work(), *(self._calls(callees) for _ in range(2))]
        return steps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", action="store_true", help="give one service of each scene one worker")
    print_random_mesh(
        "random-step-traps",
        20,
        parser,
        lambda scene, dice, args: RandomScene(scene, dice, args.workers).write(),
    )


if __name__ == "__main__":
    main()

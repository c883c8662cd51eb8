#!/usr/bin/env python3
"""Prints a mesh of many random traps: a few services on a few hosts, with steady lags and shared callees."""

import argparse
import random

from builder import REPLY, Json, Scene, batch, to, together, work
from random_mesh import print_random_mesh

SCENES = 40
LEAVES = "uvwxyz"
MIDDLE = "abcde"


class RandomTrap:
    def __init__(self, scene: Scene, dice: random.Random) -> None:
        self._scene = scene
        self._dice = dice
        self._sigma = dice.choice([0, 0.1, 0.5])
        self._pooling = dice.choice([0, 0.1, 0.3, 0.85, 0.85])

    def write(self) -> None:
        dice = self._dice
        if dice.random() < 0.3:
            self._scene.host("2", site="west")
        for deeper, name in enumerate(MIDDLE, start=1):
            callees = self._endpoints(MIDDLE[deeper:]) + [f"{leaf}/main" for leaf in LEAVES]
            endpoints = {endpoint: self._steps(callees) for endpoint in "01"}
            fields = self._protocol() | ({"workers": 8} if dice.random() < 0.2 else {})
            if dice.random() < 0.25:
                fields["process"] = dice.choice(MIDDLE)
            hosts = dice.choice(["1", "1", "12", "12", "2", "123"])
            self._scene.service(name, hosts, endpoints=endpoints, instant=True, **fields)
        for name in LEAVES:
            steps = [batch(10)] if dice.random() < 0.1 else []
            steps.append(work(dice.choice([0.1, 0.5, 3]), self._sigma))
            hosts = dice.choice(["4", "4", "1", "34"])
            self._scene.service(name, hosts, *steps, instant=True, **self._protocol())
        for _ in range(3):
            steps = [self._group(self._endpoints(MIDDLE[:4])) for _ in range(dice.randint(1, 2))]
            self._scene.client(*steps, on=dice.choice(["", "", "1", "2"]), rate=dice.choice([0.3, 2, 10]))
        if dice.random() < 0.4:
            steps = [self._group([f"{leaf}/main" for leaf in LEAVES]) for _ in range(dice.randint(1, 2))]
            self._scene.client(*steps, on="1", rate=dice.choice([1, 10]), process=dice.choice(MIDDLE))

    def _protocol(self) -> Json:
        return {"multiplex": self._dice.random() < 0.2, "handshake_turns": self._dice.choice([0, 0, 0, 1, 2])}

    @staticmethod
    def _endpoints(services: str) -> list[str]:
        return [f"{service}/{endpoint}" for service in services for endpoint in "01"]

    def _work(self) -> list[Json]:
        median_ms = self._dice.choice([0, 0.03, 0.1, 0.3, 0.3, 1, 8])
        return [work(median_ms, self._sigma)] if median_ms else []

    def _group(self, callees: list[str]) -> Json:
        dice = self._dice
        calls = []
        for callee in dice.sample(callees, dice.choice([1, 1, 2, 3, 4])):
            fields: Json = {"probability": dice.choice([1, 1, 1, 0.6, 0.2, 0.02])}
            fields["wait"] = dice.random() > 0.1
            if dice.random() < self._pooling:
                fields["reuse"] = dice.choice([0.5, 1])
            if dice.random() < 0.1:
                fields["count"] = 2
            calls.append(to(callee, **fields))
        return together(*calls)

    def _steps(self, callees: list[str]) -> list[Json]:
        steps = self._work()
        for _ in range(self._dice.choice([0, 1, 1, 2, 3])):
            if REPLY not in steps and self._dice.random() < 0.07:
                steps.append(REPLY)
            steps += [self._group(callees), *self._work()]
        return steps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    print_random_mesh(
        "random-traps", SCENES, parser, lambda scene, dice, _: RandomTrap(scene, dice).write()
    )


if __name__ == "__main__":
    main()

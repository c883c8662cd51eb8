#!/usr/bin/env python3
"""Prints a mesh of random applications whose fronts use different endpoints of a service above a store."""

import argparse
import random

from builder import REPLY, Json, Scene, batch, to, together, work
from random_mesh import print_random_mesh

FRONTS = "aw"
SIGNALS: list[Json] = [{}, {"signal": "rush"}]


class RandomScene:
    def __init__(self, scene: Scene, dice: random.Random, loops: bool) -> None:
        self._scene = scene
        self._dice = dice
        self._loops = loops
        self._sigma = dice.choice([0.1, 0.3, 0.6])
        self._reuse = dice.choice([0, 0.9, 1, 1])

    def write(self) -> None:
        dice, scene = self._dice, self._scene
        scene.service("d", "1", self._work(), **self._transport())
        scene.service("e", dice.choice("12"), self._work(), **self._transport())
        if dice.random() < 0.7:
            scene.service("x", "2", batch(dice.choice([2, 5, 10, 20, 50])), **self._transport())
        else:
            scene.service("x", "2", work(1.5, self._sigma), workers=1)
        middle = {"a": self._endpoint(["e"]), "w": self._endpoint(["d", "d", "e"])}
        scene.service("b", dice.choice(["3", "3", "36"]), endpoints=middle, **self._transport())
        layouts: list[Json] = [{}, {}, {"process": "app"}]
        process = dice.choice(layouts)
        for front in FRONTS:
            steps = self._endpoint([f"b/{front}"]) if dice.random() < 0.4 else [self._call(f"b/{front}")]
            scene.service(front, dice.choice("45"), *steps, **process)
        self._clients()

    def _clients(self) -> None:
        dice = self._dice
        for fronts in dice.choice([["a", "w"], ["a", "w"], ["aw"], ["a", "aw"]]):
            page = together(*(to(front, reuse=self._reuse) for front in fronts))
            if dice.random() < 0.25 and self._loops:
                self._scene.client(page, work(20, 0.02), users=1)
            else:
                rate = dice.choice([5, 15, 50])
                self._scene.client(page, rate=rate, **dice.choice(SIGNALS))

    def _transport(self) -> Json:
        return {"multiplex": self._dice.random() < 0.15, "handshake_turns": self._dice.choice([0, 0, 0, 2])}

    def _work(self) -> Json:
        return work(self._dice.choice([0.1, 0.2, 0.5, 1, 3]), self._sigma)

    def _call(self, callee: str, wait: bool = True, count: int = 1) -> Json:
        return together(to(callee, reuse=self._reuse, wait=wait, count=count))

    def _endpoint(self, callees: list[str]) -> list[Json]:
        dice = self._dice
        steps = []
        for callee in dice.choices(callees, k=dice.choice([0, 1] if callees == ["e"] else [1, 1, 2])):
            steps += [self._call(callee, dice.random() < 0.8, dice.choice([1, 1, 1, 3])), self._work()]
        steps += [self._call("x"), self._work()]
        if dice.random() < 0.3:
            steps += [REPLY] * dice.choice([0, 1]) + [self._call("e")]
        return steps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--no-loops", action="store_true", help="the true gains assume random phases")
    print_random_mesh(
        "random-tiers",
        15,
        parser,
        lambda scene, dice, args: RandomScene(scene, dice, not args.no_loops).write(),
    )


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Prints a mesh of random applications whose background work shares a store with their requests."""

import argparse
import random

from builder import REPLY, Json, Mesh, Scene, batch, to, together, work

SCENES = 20


class RandomScene:
    def __init__(self, scene: Scene, dice: random.Random) -> None:
        self._scene = scene
        self._dice = dice
        self._sigma = dice.choice([0.03, 0.1, 0.3])
        self._reuse = dice.choice([0, 1, 1])

    def write(self) -> None:
        dice, scene = self._dice, self._scene
        self._backends()
        background = dice.choice([[self._call("b/checked")], [self._call("d"), self._call("x")]])
        background += self._ending()
        request = [self._work(), self._call(dice.choice(["x", "b/plain"])), *self._ending()]
        routes = {"main": request, "read": [self._call("b/read"), self._call("x/read")]}
        page = [to("a")]
        rate = dice.choice([5, 10, 25])
        match dice.choice(["audit", "audit", "accepted", "afterwards", "consumer", "module"]):
            case "audit":
                request.insert(0, self._call("b/checked", wait=False))
            case "accepted":
                routes["later"] = [REPLY, self._work(), *background]
                page.append(to("app/later"))
            case "afterwards":
                request += [REPLY, self._work(), *background]
            case "consumer":
                scene.client(self._work(), *background, on="4", process="app", **self._pace(rate))
            case "module":
                scene.service("w", "4", self._work(), *background, process="app")
                page.append(to("w"))
        scene.service("app", "4", endpoints=routes)
        scene.service("a", "5", self._call("app"))
        scene.client(together(*page), **self._pace(rate))
        scene.client(self._call("app/read"), rate=dice.choice([2, 15]))

    def _backends(self) -> None:
        dice, scene = self._dice, self._scene
        scene.service("d", "1")
        for name in ("log", "index"):
            scene.service(name, "6", self._work())
        if dice.random() < 0.7:
            scene.service("x", "2", endpoints={"main": [batch(dice.choice([10, 20, 50]))], "read": []})
        else:
            scene.service("x", "2", endpoints={"main": [work(5, self._sigma)], "read": []}, workers=1)
        checked = [self._call("d"), self._call("x"), *self._ending()]
        routes = {"read": [], "plain": [self._call("x"), *self._ending()], "checked": checked}
        scene.service("b", "3", endpoints=routes, multiplex=dice.random() < 0.2)

    def _pace(self, rate: float) -> Json:
        return {"users": 1} if self._dice.random() < 0.3 else {"rate": rate}

    def _work(self) -> Json:
        return work(self._dice.choice([0.2, 0.5, 1, 3, 5, 8]), self._sigma)

    def _call(self, callee: str, wait: bool = True) -> Json:
        return together(to(callee, reuse=self._reuse, wait=wait))

    def _ending(self) -> list[Json]:
        logged = [self._call("log", wait=False), work(0.8, self._sigma)]
        return self._dice.choice([[], [self._work()], logged, logged, [self._call("index")]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    seed = parser.parse_args().seed
    mesh = Mesh(f"random-strays-{seed}")
    for number in range(SCENES):
        RandomScene(mesh.scene(f"r{number}"), random.Random(seed * SCENES + number)).write()
    print(mesh.text(), end="")


if __name__ == "__main__":
    main()

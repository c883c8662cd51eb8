#!/usr/bin/env python3
"""Prints 25 random scenes in which users call d between two commits. In all, a depends on d is false."""

import argparse
import random

from builder import Scene, batch, call, work
from random_mesh import print_random_mesh


def add_scene(s: Scene, rng: random.Random) -> None:
    tick_ms = rng.choice([4, 5, 5, 8, 10])
    store = {"main": [batch(tick_ms)], "read": [work(0.9, 0.2)], "admin": [call("d")]}
    front = {"main": [call("x"), work(rng.choice([0.1, 1, 2]))], "read": [call("x/read")]}
    s.service("d", "1", work(0.2, 0.05), instant=True)
    s.service("x", "2", endpoints=store, instant=True)
    s.service("a", "3", endpoints=front, instant=True, handshake_turns=rng.choice([0, 0, 2]))
    s.client(call("x/admin"), rate=0.2)
    rate = rng.choice([2, 5, 12])
    lookups = call("d", count=rng.choice([1, 1, 2, 3]))
    pause = work(round(rng.uniform(0.1, tick_ms), 1), 0.05)
    s.client(call("x"), lookups, pause, call("a", reuse=rng.choice([0, 1])), rate=rate)
    if rng.random() < 0.6:
        s.client(call("a/read"), rate=rng.choice([5, 25]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    print_random_mesh("random-commits", 25, parser, lambda scene, dice, _: add_scene(scene, dice))


if __name__ == "__main__":
    main()

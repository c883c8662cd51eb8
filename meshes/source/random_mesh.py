"""The command line of the scripts that print meshes of random scenes."""

import argparse
import random
from collections.abc import Callable

from builder import Mesh, Scene

AddScene = Callable[[Scene, random.Random, argparse.Namespace], None]


def print_random_mesh(name: str, scenes: int, parser: argparse.ArgumentParser, add_scene: AddScene) -> None:
    """`scenes` is their default number, and `parser` has the script's own options."""
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scenes", type=int, default=scenes)
    args = parser.parse_args()
    mesh = Mesh(f"{name}-{args.seed}")
    dice = random.Random(args.seed)
    for number in range(args.scenes):
        add_scene(mesh.scene(f"r{number}"), dice, args)
    print(mesh.text(), end="")

"""What the services really did, by the mesh and by their callers' logs."""
import collections
import math
import re

import numpy as np

from history import Json

Pair = tuple[str, str]
Calls = dict[Pair, np.ndarray]  # each pair's rows, in the order of their starts
RENAMED = {"mid-east", "side-east"}  # a fault takes these names away for a while


def pair_of(caller: str, callee: str) -> Pair:
    return caller.removeprefix("renamed-"), callee.removeprefix("renamed-")


def is_steady(pair: Pair) -> bool:
    return not re.search("sink|gone", pair[1])


def calls_of(mesh: Json, rows: np.ndarray, hosts: dict[int, str]) -> Calls:
    """The caller is "" if it is no service."""
    names = {(host, port): name for name, (host, port, _) in mesh["services"].items()}
    # A call that never opened has no source address in its row.
    by_port = {port: name for (_, port), name in names.items()}
    rows, found = rows[np.argsort(rows["start"])], collections.defaultdict(list)
    for i, (src, caller, dst, port) in enumerate(rows[["src", "caller", "dst", "port"]].tolist()):
        name = (names[hosts[src], caller] if src else by_port[caller]) if caller else ""
        found[name, names[hosts[dst], port]].append(i)
    return {pair: rows[indexes] for pair, indexes in found.items()}


def gain(mesh: Json, a: str, d: str) -> float:
    """How many calls to `d` one request to `a` waits for."""
    callees = mesh["services"][a][2]
    return sum(chance * (b == d or gain(mesh, b, d)) for b, chance, _, wait in callees if wait)


def share(mesh: Json, a: str, d: str, waiting: bool) -> float:
    """The share of `a`'s requests that lead to `d`, by calls that are waited for or by any."""
    callees = [(b, chance) for b, chance, _, wait in mesh["services"][a][2] if wait or not waiting]
    return 1 - math.prod(1 - chance * (b == d or share(mesh, b, d, waiting)) for b, chance in callees)

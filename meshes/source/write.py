#!/usr/bin/env python3
"""Writes the meshes that are described in this folder into the one above it."""

import argparse
import inspect
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from types import ModuleType

import scenarios
from builder import Mesh, Scene, work
from traps import (
    bursts, chains, clocks, correlation, doors, early_answers, hard, haste, hops, leaks, lockstep, owners,
    placement, pulse_arrivals, pulse_bounds, pulse_changes, pulse_clocks, pulse_commits, pulse_controls,
    pulse_flows, pulse_gains, pulse_gateways, pulse_hidden_ticks, pulse_intervals, pulse_lockstep,
    pulse_mends, pulse_overlaps, pulse_pauses, pulse_queues, pulse_remainders, pulse_rhythms, pulse_steps,
    pulse_strays, pulse_traces, pulse_waits, routes, swaps, twins, waits,
)

Trap = Callable[[Scene], None]


def traps_in(*modules: ModuleType) -> list[Trap]:
    return [
        function
        for module in modules
        for name, function in vars(module).items()
        if inspect.isfunction(function) and function.__module__ == module.__name__ and name[0] != "_"
    ]


TRAPS = traps_in(doors, placement, correlation, early_answers, hops, haste, clocks)
HARD_TRAPS = traps_in(hard, bursts, twins)
LONG_TRAPS = traps_in(leaks)
OWNER_TRAPS = traps_in(owners)
CHAIN_TRAPS = traps_in(chains)
ROUTE_TRAPS = traps_in(routes)
WAIT_TRAPS = traps_in(waits)


def name_of(function: Callable[..., None]) -> str:
    return function.__name__.replace("_", "-")


def trap_mesh(traps: Iterable[Trap], name: str = "traps") -> Mesh:
    mesh = Mesh(name)
    for trap in traps:
        trap(mesh.scene(name_of(trap)))
    return mesh


def starved(mesh: Mesh) -> Mesh:
    """Makes every service wait some milliseconds for a core before each of its calls."""
    for service in mesh.services:
        for steps in service["endpoints"].values():
            for index in reversed(range(len(steps))):
                if "calls" in steps[index]:
                    steps.insert(index, work(4, sigma=0.6))
    return mesh


def in_one_process(mesh: Mesh) -> Mesh:
    """Puts all of a host's services and clients in one process, so that owners tell nothing."""
    for program in mesh.services + mesh.clients:
        program["process"] = "everything"
    return mesh


def all_meshes() -> Iterable[Mesh]:
    yield trap_mesh(TRAPS)
    yield trap_mesh(HARD_TRAPS, "hard-traps")
    yield trap_mesh(LONG_TRAPS, "long-traps")
    yield trap_mesh(OWNER_TRAPS, "owner-traps")
    yield trap_mesh(CHAIN_TRAPS, "chain-traps")
    yield trap_mesh(ROUTE_TRAPS, "route-traps")
    yield trap_mesh(WAIT_TRAPS, "wait-traps")
    yield trap_mesh(traps_in(lockstep), "lockstep-traps")
    yield trap_mesh(traps_in(swaps), "swap-traps")
    yield trap_mesh(traps_in(pulse_arrivals), "pulse-traps")
    yield trap_mesh(traps_in(pulse_clocks), "pulse-traps-clocks")
    yield trap_mesh(traps_in(pulse_controls), "pulse-traps-controls")
    yield trap_mesh(traps_in(pulse_rhythms), "pulse-traps-rhythms")
    yield trap_mesh(traps_in(pulse_hidden_ticks), "pulse-traps-hidden-ticks")
    yield trap_mesh(traps_in(pulse_queues), "pulse-traps-queues")
    yield trap_mesh(traps_in(pulse_gains), "pulse-traps-gains")
    yield trap_mesh(traps_in(pulse_remainders), "pulse-traps-remainders")
    yield trap_mesh(traps_in(pulse_commits), "pulse-traps-commits")
    yield trap_mesh(traps_in(pulse_intervals), "pulse-traps-intervals")
    yield trap_mesh(traps_in(pulse_bounds), "pulse-traps-bounds")
    yield trap_mesh(traps_in(pulse_traces), "pulse-traps-traces")
    yield trap_mesh(traps_in(pulse_gateways), "pulse-traps-gateways")
    yield trap_mesh(traps_in(pulse_strays), "pulse-traps-strays")
    yield trap_mesh(traps_in(pulse_pauses), "pulse-traps-pauses")
    yield trap_mesh(traps_in(pulse_flows), "pulse-traps-flows")
    yield trap_mesh(traps_in(pulse_overlaps), "pulse-traps-overlaps")
    yield trap_mesh(traps_in(pulse_waits), "pulse-traps-waits")
    yield trap_mesh(traps_in(pulse_changes), "pulse-traps-changes")
    yield trap_mesh(traps_in(pulse_mends), "pulse-traps-mends")
    yield trap_mesh(traps_in(pulse_lockstep), "pulse-traps-lockstep")
    yield trap_mesh(traps_in(pulse_steps), "pulse-traps-steps")
    yield in_one_process(trap_mesh(TRAPS, "shared-traps"))
    yield starved(trap_mesh(TRAPS + HARD_TRAPS, "slow-traps"))
    for scenario in (scenarios.no_dependencies, scenarios.hot, scenarios.churn):
        mesh = Mesh(name_of(scenario))
        scenario(mesh)
        yield mesh


def main() -> None:
    every = TRAPS + HARD_TRAPS + LONG_TRAPS + OWNER_TRAPS + CHAIN_TRAPS + ROUTE_TRAPS + WAIT_TRAPS
    traps = {name_of(trap): trap for trap in every}
    parser = argparse.ArgumentParser(description=__doc__)
    action = parser.add_mutually_exclusive_group()
    action.add_argument("--check", action="store_true", help="only check that the files are up to date")
    action.add_argument("--traps", nargs="+", choices=traps, metavar="NAME", help="print a mesh of these")
    args = parser.parse_args()
    if args.traps:
        print(trap_mesh(traps[name] for name in dict.fromkeys(args.traps)).text(), end="")
        return
    for mesh in all_meshes():
        path = Path(__file__).resolve().parents[1] / f"{mesh.name}.json"
        if not args.check:
            path.write_text(mesh.text())
        elif path.read_text() != mesh.text():
            sys.exit(f"{path} is out of date: run {__file__}")


if __name__ == "__main__":
    main()

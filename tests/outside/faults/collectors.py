"""Faults of a site's collectors."""
import os
import random
from signal import SIGCONT, SIGSTOP
from time import sleep

from cluster import SITES
from faults.registry import fault
from lab import Lab
from steps import files, fill, quiet, roll_back, snapshot, unfill, wipe


@fault
def collectors_emptied_in_turn(lab: Lab) -> None:
    for n in lab.role("collector", "east") + lab.role("collector", "north"):
        lab.kill(n)
        wipe(lab, n)
        sleep(0.5)
        lab.start(n)
        sleep(2)
        if problems := lab.settle()[1]:  # no promise covers the loss of a second disk before then
            raise TimeoutError(f"the cluster did not recover from the loss of {n}'s disk: {problems}")


@fault
def collector_old_disk_beside_partial_cut(lab: Lab) -> None:
    a, b, c = random.sample(lab.role("collector", "north"), 3)
    snapshot(lab, c)
    lab.cut([a], [b])
    sleep(6)
    lab.kill(c)
    roll_back(lab, c)
    lab.start(c)
    sleep(4)
    lab.heal()


@fault
def collector_full_then_another_emptied(lab: Lab) -> None:
    a, b, _ = random.sample(lab.role("collector", "north"), 3)
    fill(lab, a)
    sleep(4)
    lab.kill(b)
    wipe(lab, b)
    quiet(lab, lab.role("agent", "north"), 2, 5)
    lab.start(b)
    sleep(3)
    unfill(lab, a)


@fault
def two_collectors_full(lab: Lab) -> None:
    two = random.sample(lab.role("collector", "east"), 2)
    fill(lab, *two)
    quiet(lab, lab.role("agent", "east"), 2, 8)
    unfill(lab, *two)


@fault
def collector_frozen_and_another_killed(lab: Lab) -> None:
    a, b, _ = random.sample(lab.role("collector", "east"), 3)
    lab.signal(SIGSTOP, a)
    lab.kill(b)
    quiet(lab, lab.role("agent", "east"), 2, 8)
    lab.start(b)
    lab.signal(SIGCONT, a)


@fault
def collectors_cut_from_each_other(lab: Lab) -> None:
    east = lab.role("collector", "east")
    lab.cut(east, east)
    quiet(lab, lab.role("agent", "east"), 2, 8)
    lab.heal()


@fault
def collector_cannot_dial_peers(lab: Lab) -> None:
    east = lab.role("collector", "east")
    lab.cut([random.choice(east)], east, both=False, match="tcp dport 7420")
    sleep(8)
    lab.heal()


@fault
def collector_dead_until_restored_then_another_emptied(lab: Lab) -> None:
    a, b, _ = random.sample(lab.role("collector", "west"), 3)
    lab.kill(a)
    wipe(lab, a)
    sleep(36)
    lab.kill(b)
    wipe(lab, b)
    lab.reboot(a, b)
    lab.start(a, b)


@fault
def record_of_judged_exports_cut_short_or_removed(lab: Lab) -> None:
    one_in_each = [random.choice(lab.role("collector", site)) for site in SITES]
    lab.kill(*one_in_each)
    for n, share in zip(one_in_each, (0, 0.5, 0.99)):
        for f in files(lab, n, "unjudged.v1")[-1:]:
            os.truncate(f, int(f.stat().st_size * share)) if share else f.unlink()
            lab.log("damaged", node=n, files=[str(f)])
    lab.sync(*one_in_each)
    lab.start(*one_in_each)
    sleep(4)  # so that their counts are read

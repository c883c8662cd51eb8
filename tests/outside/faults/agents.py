"""Faults of the agents."""
import random
import time
from signal import SIGCONT, SIGSTOP, SIGTERM
from time import sleep

from cluster import sh
from faults.registry import fault
from lab import Lab
from steps import quiet

BUSY = ["east1", "east2", "east3", "west1"]


@fault
def agents_killed(lab: Lab) -> None:
    lab.kill(*BUSY)
    quiet(lab, BUSY, 0.05, 4)
    lab.start(*BUSY)


@fault
def agents_frozen_while_holding(lab: Lab) -> None:
    for _ in range(15):
        sleep(random.uniform(0.2, 0.6))
        lab.signal(SIGSTOP, *BUSY)
        quiet(lab, BUSY, 0.05, random.uniform(0.2, 0.5))
        lab.signal(SIGCONT, *BUSY)


@fault
def agent_crash_loop(lab: Lab) -> None:
    for _ in range(14):
        sleep(random.choice([0.05, 0.15, 0.3, 0.5, 2, 2.5]))
        lab.kill(*BUSY)
        quiet(lab, BUSY, 0.05, 0.2)
        lab.start(*BUSY)


@fault
def agents_stopped_and_run_folder_emptied(lab: Lab) -> None:
    lab.kill(*BUSY, how=SIGTERM)
    sh("find /run/ripplemap -type f -size +0 -delete")
    began = time.time()
    lab.start(*BUSY)
    sleep(10)
    lab.kill(*BUSY[:2])
    lab.kill(*BUSY[2:], how=SIGTERM)
    lab.start(*BUSY)
    sleep(max(0, began + 60 - time.time()))  # a restart must not cut the minute short
    lab.log("quiet", hosts=BUSY, began=began, t=began + 60, grace=0, port=None)


@fault
def agents_deaf_to_collectors(lab: Lab) -> None:
    lab.cut(lab.role("collector"), BUSY, both=False)
    quiet(lab, BUSY, 2, 6)
    lab.heal()


@fault
def agents_frozen_across_spans(lab: Lab) -> None:
    lab.signal(SIGSTOP, *BUSY)
    quiet(lab, BUSY, 0.05, 11)
    lab.signal(SIGCONT, *BUSY)

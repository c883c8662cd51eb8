"""One machine stays up, but hangs, is slow or has too much to do. The others must go on meanwhile."""
import glob
import os
import random
import subprocess
import sys
import time
from signal import SIGCONT, SIGSTOP
from time import sleep

import flood
from cluster import family
from faults.registry import fault
from lab import Lab
from steps import followers, goes_on, machine

SECONDS = 25


def hang(lab: Lab, *names: str) -> None:
    try:
        for n in names:
            lab.disks[n].freeze()
        goes_on(lab, SECONDS)
    finally:
        for n in names:
            lab.disks[n].thaw()


def slow_down(lab: Lab, *names: str) -> None:
    lab.slow_disk(1000, *names)
    goes_on(lab, SECONDS)
    lab.slow_disk(0, *names)


def confine(lab: Lab, name: str, cpus: set[int], nice: int) -> None:
    for pid in family(lab.procs[name].pid):
        for thread in glob.glob(f"/proc/{pid}/task/*"):
            try:
                os.sched_setaffinity(tid := int(os.path.basename(thread)), cpus)
                os.setpriority(os.PRIO_PROCESS, tid, nice)
            except ProcessLookupError:
                pass


@fault
def disk_of_a_collector_hangs(lab: Lab) -> None:
    hang(lab, random.choice(lab.role("collector", "east")))


@fault
def disk_of_the_leaders_machine_hangs(lab: Lab) -> None:
    hang(lab, *machine(lab.leader))


@fault
def disk_of_a_followers_machine_hangs(lab: Lab) -> None:
    hang(lab, *machine(random.choice(followers(lab))))


@fault
def slow_disk_of_the_leaders_machine(lab: Lab) -> None:
    slow_down(lab, *machine(lab.leader))


@fault
def slow_disk_of_a_collector(lab: Lab) -> None:
    slow_down(lab, random.choice(lab.role("collector", "east")))


@fault
def slow_collector(lab: Lab) -> None:
    """It runs for 20 ms in each 300, so it always answers, and always late."""
    slow, began = random.choice(lab.role("collector", "east")), time.time()
    while time.time() < began + SECONDS:
        lab.signal(SIGSTOP, slow)
        sleep(0.28)
        lab.signal(SIGCONT, slow)
        sleep(0.02)
    lab.log("goes_on", began=began, lost=None)


@fault
def overloaded_collector(lab: Lab) -> None:
    """It gets a small share of one CPU, beside an exporter that sends it more than it can take."""
    name, cpus = lab.role("collector", "east")[0], os.sched_getaffinity(0)
    command = [sys.executable, "-B", flood.__file__, lab.nodes[name]["address"]]
    confine(lab, name, {max(cpus)}, nice=15)
    with subprocess.Popen(["taskset", "-c", str(max(cpus)), *command]) as flooder:
        goes_on(lab, SECONDS)
        flooder.kill()
    confine(lab, name, cpus, nice=0)

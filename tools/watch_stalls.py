#!/usr/bin/env python3
"""Notes each stall of this machine in build/stalls.log, until it is ended. scripts/test runs it. Needs root.

It shares nothing with the agents, so it can tell whether the stalls that they report were real.
"""

import itertools
import os
import time
from collections.abc import Iterator
from pathlib import Path

STALL_LOG = Path(__file__).resolve().parents[1] / "build/stalls.log"
SLEEP_S = 0.004
# A timer that is less late neither shortens a hold nor takes one past 5 ms.
SHORTEST_STALL_S = 0.002


def lateness() -> Iterator[float]:
    """Of a timer on each of the caller's CPUs in turn, in seconds. The calling thread outranks all others."""
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(90))
    for cpu in itertools.cycle(os.sched_getaffinity(0)):
        os.sched_setaffinity(0, {cpu})
        due = time.monotonic() + SLEEP_S
        time.sleep(SLEEP_S)
        yield time.monotonic() - due


if __name__ == "__main__":
    with STALL_LOG.open("w", buffering=1) as log:
        for late_s in lateness():
            if late_s > SHORTEST_STALL_S:
                print(time.time(), file=log)

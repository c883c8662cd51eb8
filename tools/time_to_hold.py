#!/usr/bin/env -S python3 -B
"""Reads agents' logs, and says how much of its time to hold each host lost to the stalls of its machine.

The promises forbid a host to hold while it rests after an overrun, or while its timers are too late, and they
make it shorten its holds before that. A test whose wait for holds or proofs has run out passes what it lacks
as `--missing`. The exit code is then 1, and the test fails, unless stalls took more than a tenth of the wait
from some host, and watch_stalls.py has seen a stall since the agents began. No other reason is an excuse.
"""

import argparse
import re
import sys
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import datetime
from pathlib import Path

from watch_stalls import STALL_LOG

LINE = re.compile(r'time=(\S+) level=\w+ node=(\S+) msg=(marking|"not marking") (.*)')
RESTING = "resting after an overrun"
REFUSED = "refused for late timers"
SHORTENED = "with shortened holds"
FREE = "free to hold"
# The share of a state's time that is lost. A shortened hold lasts at least 1.5 ms, of 2.75.
LOSS = {RESTING: 1.0, REFUSED: 1.0, SHORTENED: 0.5}
BEARABLE_LOSS = 0.1
# A living agent logs those states again each minute.
LONGEST_SILENCE_S = 65
# scripts/common.sh looks for this.
NOT_JUDGED = "Progress not judged"

Change = tuple[float, str]


def state_of(message: str, fields: str) -> str:
    if message == "marking":
        return SHORTENED if "shortened=true" in fields else FREE
    why = fields.removeprefix("why=").strip('"')
    return RESTING if why.startswith("resting") else REFUSED if "timers run too late" in why else why


def lines_of(paths: Iterable[Path]) -> Iterator[str]:
    for path in paths:
        for file in sorted(path.rglob("*.log")) if path.is_dir() else [path]:
            yield from file.read_text(errors="replace").splitlines()


def changes_by_host(lines: Iterable[str]) -> dict[str, list[Change]]:
    changes = defaultdict(list)
    for match in filter(None, map(LINE.search, lines)):
        at, host, message, fields = match.groups()
        changes[host].append((datetime.fromisoformat(at).timestamp(), state_of(message, fields)))
    return {host: sorted(its) for host, its in sorted(changes.items())}


def seconds_by_state(changes: list[Change], since: float, until: float) -> dict[str, float]:
    seconds: dict[str, float] = defaultdict(float)
    for (began, state), (ended, _) in zip(changes, [*changes[1:], (until, "")]):
        if state in LOSS:
            ended = min(ended, began + LONGEST_SILENCE_S)
        if (length := min(ended, until) - max(began, since)) > 0:
            seconds[state] += length
    return seconds


def count_stalls(log: Path, since: float, until: float) -> int:
    return sum(since <= float(at) <= until for at in log.read_text().split()) if log.exists() else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", type=Path, help="files, or folders of *.log files")
    parser.add_argument("--seconds", type=float, help="the length of the wait; by default, all of the logs")
    parser.add_argument("--until", type=float, default=time.time(), help="its end, as a Unix time")
    parser.add_argument("--missing", help="what the wait was for")
    parser.add_argument("--witness", type=Path, default=STALL_LOG, help="as watch_stalls.py writes it")
    options = parser.parse_args()

    changes = changes_by_host(lines_of(options.logs))
    first = min((its[0][0] for its in changes.values()), default=options.until)
    wait = options.seconds or options.until - first
    since = options.until - wait
    hosts = {host: seconds_by_state(its, since, options.until) for host, its in changes.items()}
    lost = {host: sum(LOSS.get(state, 0) * its[state] for state in its) for host, its in hosts.items()}
    stalled = [f"{lost[host]:.0f} s from {host}" for host in hosts if lost[host] > BEARABLE_LOSS * wait]
    if not stalled and not options.missing:
        return 0

    for host, its in hosts.items():
        print(f"  {host}: " + "; ".join(f"{length:.0f} s {state}" for state, length in sorted(its.items())))
    taken = f"of {wait:.0f} s in which to hold, stalls took {', '.join(stalled)}"
    if not options.missing:
        print(f"This machine stalled, which slows proofs or stops them: {taken}.")
        print("Agents don't hold while stalls would stretch holds beyond 5 ms. See docs/agent.md#stalls.")
        return 0
    missing = f"Missing: {' '.join(options.missing.split())}"
    seen = count_stalls(options.witness, first, options.until)
    if not stalled:
        print(f"Stalls took no more than a tenth of {wait:.0f} s from any host. {missing}")
    elif not seen:
        print(f"Agents report stalls, but {options.witness}, which scripts/test keeps, has none. {missing}")
    else:
        print(f"{NOT_JUDGED}: {taken}; a separate probe saw {seen} stalls. {missing}")
    return 0 if stalled and seen else 1


if __name__ == "__main__":
    sys.exit(main())

"""Lets the bank serve its users without Ripplemap, and freezes services in turn. Prints JSON. Needs root."""

import json
import sys
import time
from pathlib import Path

from bank import BANK
from bank.software import Bank
from description import USERS_HOST, listed
from estate import make_network
from measures import read_visits
from sandbox import enter_sandbox

BROWSING_S = 5


def main(logs: str, *frozen: str) -> None:
    enter_sandbox()
    bank = Bank(make_network(BANK, Path(logs)))
    users = bank.start_users(load=1)
    time.sleep(BROWSING_S)
    users.terminate()
    users.wait()
    visits = read_visits(bank.network.log_of(USERS_HOST, "users"))
    bank.await_health()
    report = {
        "pages": sorted({visit.page for visit in visits}),
        "failed_pages": [visit.page for visit in visits if not visit.answered],
        "suffering": listed(bank.freeze_in_turn(frozen)),
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main(*sys.argv[1:])

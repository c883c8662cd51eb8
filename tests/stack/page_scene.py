"""An operator pauses real holds with the page's button, and resumes them."""

import ctypes
import re
import sys
import time

from deployment import MACHINES
from identity_scenes import RELAY, Estate
from monitoring_scene import CLIENTS
from sandbox import enter_sandbox, retry
from stack import SOURCE

sys.path.append(str(SOURCE.parent / "operator"))
from page import Page, serve  # noqa: E402

SETTLING_S = 5
WATCHING_S = 10


def play() -> None:
    estate = Estate([{"name": "orders", "port": 8001}])
    totals = estate.cluster.agent_totals
    with open(f"/run/netns/{MACHINES[0]}") as network:
        assert ctypes.CDLL(None).setns(network.fileno(), 0) == 0
    with serve("--operate", f"--config={CLIENTS}/operator/config.yaml") as (url, token), Page(url) as page:
        page.open(f"token={token}")
        page.open("/experiments")
        page.wait_for("Running")
        estate.network.start("app", "orders", *RELAY, ":8001", estate.store("ledger"))
        estate.wait_for_holds("a hold", lambda: retry(totals)["holds"] > 0)

        def press(button: str, outcome: str) -> bool:
            """A cluster that is between leaders refuses, so it may take several tries."""
            page.driver.execute_script("document.querySelector(arguments[0])?.click()", button)
            return outcome in page.text()

        estate.wait_for("the pause", lambda: press("button.danger", "Paused"))
        time.sleep(SETTLING_S)
        before = totals()
        time.sleep(WATCHING_S)
        after = totals()
        assert after["holds"] == before["holds"], (before, after)
        assert re.search(r"(?i)holds a second\s+0\s", page.text()), page.text()

        estate.wait_for("the resume", lambda: press("button.primary", "Running"))
        estate.wait_for_holds("another hold", lambda: totals()["holds"] > after["holds"])


if __name__ == "__main__":
    enter_sandbox()
    play()

"""The command and the page give a pair's state in the same words."""

import json
import subprocess
import tempfile
import unittest
from pathlib import Path

from page import Page, serve_maps
from programs import RIPPLEMAP

MAP = {
    "version": 1,
    "edges": [
        {"from": "web", "to": "orders", "kind": "calls", "calls_per_s": 10},
        {"from": "orders", "to": "prices", "kind": "calls", "calls_per_s": 10},
    ],
    "open_tests": [
        {"from": "web", "to": "orders", "holds": 3, "statistic": 7, "threshold": 13, "seconds_left": 40},
        {"from": "orders", "to": "prices", "obstacle": "parallel-call"},
    ],
}
BLOCKED = "Blocked: orders makes a slower call beside the one to prices, which hides a short delay."
TESTING = "Being tested: 3 holds, evidence 7 of 13, about 40 seconds to go."


class StatesTest(unittest.TestCase):
    def test_why_begins_with_the_state(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "map.json").write_text(json.dumps(MAP))
            for callee, expected in (("prices", BLOCKED), ("orders", TESTING)):
                command = [RIPPLEMAP, "why", "web", callee, f"--map={folder}/map.json"]
                self.assertEqual(subprocess.check_output(command, text=True).splitlines()[0], expected)

    def test_the_page_has_it_and_offers_no_test_of_a_saved_map(self) -> None:
        with serve_maps([MAP]) as (url, token), Page(url) as page:
            page.open(f"token={token}")
            page.open("/why?from=web&to=prices")
            page.wait_for(BLOCKED)
            self.assertNotIn("Test now", page.text())
            page.open("/coverage")
            page.wait_for(TESTING)


if __name__ == "__main__":
    unittest.main()

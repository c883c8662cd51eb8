"""Checks in a real browser that the page plans a move as the command does."""

import json
import unittest

import ranking_test
from large_map import make_versions
from page_test import MARKUP


class MoveTest(ranking_test.PageCase):
    def test_the_view_is_the_command(self) -> None:
        content = make_versions(1, 300, 500)[1]
        for caller in sorted({edge["from"] for edge in content["edges"] if edge["to"] == "service-3"}):
            users = {"client_address": "192.0.2.1", "to": caller, "transport": "tcp", "requests_per_s": 5000}
            content["unexplained"].append(users)
        self.serve(json.loads(json.dumps(content).replace('"service-150"', json.dumps(MARKUP))))
        self.page.open("/move")
        self.page.find("textarea").send_keys(f"{MARKUP}\nservice-3")
        self.page.find("button.primary").click()
        self.page.wait_for("Calls that cross")

        question = [MARKUP, "service-3", "--rtt=20ms"]
        answer = self.ask("move", *question, self.map)
        self.assertEqual([line.text for line in self.page.find_all(".headline")], answer["summary"])
        said = self.run_command("move", *question, self.map).stdout
        self.assertTrue(said.startswith("\n".join(answer["summary"])), said)
        self.assertIn(self.page.find(".unknowns summary").text, said)
        printed = self.printed(*question, command="move")["Calls that cross"]
        self.assertGreater(len(printed), 1)
        self.assertEqual(self.shown("Calls that cross", 5)[: len(printed)], printed)
        entries = [[entry["service"], entry["loss"]["text"]] for entry in answer["entries"]]
        shown = [[row[0], row[2]] for row in self.shown("Entry points", 3)]
        self.assertTrue(shown)
        self.assertEqual(shown, entries[: len(shown)])
        self.assertEqual(self.page.find_all("main img"), [])

        self.page.open("/move?name=service-3&rtt=20")
        self.assertIn("such as 20ms", self.page.text())
        self.assertEqual(self.page.find("textarea").get_attribute("value"), "service-3")


if __name__ == "__main__":
    unittest.main()

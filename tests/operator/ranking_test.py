"""Checks in a real browser that the page's rankings and optional calls are those of the commands."""

import json
import re
import unittest

from command_case import SHOP_FILE, CommandCase
from large_map import make_versions
from page import Page, serve
from selenium.webdriver.common.keys import Keys

TABLES = """
return Object.fromEntries([...document.querySelectorAll("section.card:not(.unknowns)")].map((card) => [
  card.querySelector("h2").innerText,
  [...card.querySelectorAll("tbody tr")].map((row) => [...row.cells].map((cell) => cell.textContent)),
]))
"""


NOTE = "<b>Shows</b> the cached balance"


def plain(cells: list[str]) -> list[str]:
    """Without the marks, which the page has as badges."""
    return [re.sub(r" ?\(?((entry|single) point|optional)\)?$", "", cell).strip() or "-" for cell in cells]


class PageCase(CommandCase):
    def serve(self, content: object) -> None:
        self.map = "--map=" + self.save("map.json", content)
        url, token = self.enterContext(serve(self.map))
        self.page = self.enterContext(Page(url))
        self.page.open(f"token={token}")

    def printed(self, *arguments: str, command: str = "critical") -> dict[str, list[list[str]]]:
        """Each table's rows, by its title."""
        text = self.run_command(command, *arguments, self.map).stdout
        blocks = [block.splitlines() for block in text.split("\n\n")]
        return {
            title: [plain(cells) for line in lines[1:] if len(cells := re.split(r"  +", line.strip())) > 3]
            for title, *lines in blocks
        }

    def shown(self, title: str, columns: int) -> list[list[str]]:
        return [plain(row[:columns]) for row in self.page.driver.execute_script(TABLES)[title]]


class RankingTest(PageCase):
    def setUp(self) -> None:
        super().setUp()
        estate = make_versions(1, 300, 500)[1]
        for service in estate["catalog"]["services"][1:200]:
            service["hosts"] = ["host-0", "host-1"]  # so that most of the first ten are no single point
        outsider = {"client_address": "192.0.2.9"}
        users = [{**outsider, "to": f"service-{i}", "requests_per_s": 99 * i} for i in range(50, 58)]
        self.serve({**estate, "unexplained": estate["unexplained"] + users})

    def test_the_first_view_is_the_command(self) -> None:
        printed = self.printed("--limit=10")
        self.assertEqual(len(printed["Services"]), 10)
        self.assertEqual(self.shown("Services", 6), printed["Services"])
        self.assertEqual(self.shown("Hosts", 7), printed["Hosts"][:5])
        self.assertEqual(self.shown("Sites", 7), printed["Sites"])
        singles = self.printed("services", "--single-points", "--limit=5")["Services"]
        self.assertEqual(self.shown("Single points of failure", 3), [[*row[:2], row[5]] for row in singles])
        entry_points = self.printed("entry-points", "--limit=5")["Entry points"]
        self.assertEqual(self.shown("Entry points", 3), [[row[0], *row[4:]] for row in entry_points])
        answer = self.ask("critical", self.map)
        self.assertEqual([line.text for line in self.page.find_all(".headline")], answer["summary"])
        marks = ["single point" in row[5] for row in self.page.driver.execute_script(TABLES)["Services"]]
        self.assertEqual(marks, [bool(row["single_point"]) for row in answer["services"][:10]])
        self.assertEqual(set(marks), {True, False})

    def test_the_table_is_sorted_and_filtered_as_the_command_does(self) -> None:
        def expect(*arguments: str) -> None:
            rows = [row[:5] for row in self.printed("services", "--limit=50", *arguments)["Services"]]
            title = f"{self.ask('critical', *arguments, self.map)['service_count']} services"
            self.page.wait_for(title)
            self.page.wait(lambda: self.shown(title, 5) == rows, f"the page differs from {arguments}")

        self.page.open("/critical")
        expect()
        self.page.find('th a[href*="sort=callers"]').click()
        expect("--sort=callers")
        self.page.find("th a[aria-current]").click()
        expect("--sort=callers", "--reverse")
        self.page.find("input[name=match]").send_keys("service-2", Keys.ENTER)
        expect("--sort=callers", "--reverse", "--match=service-2")
        self.page.find("input[type=checkbox]").click()
        expect("--sort=callers", "--reverse", "--match=service-2", "--single-points")

    def test_an_opened_group_has_a_picture_and_its_own_ranking(self) -> None:
        self.page.find('a.group[href*="team-1"] text').click()
        self.page.wait_for("Back to all groups")
        printed = self.printed("--group=team-1")["Services"]
        self.assertEqual(self.shown("What their loss would hit", 6), printed)
        drawn = [node.get_attribute("textContent") for node in self.page.find_all("a.node:not(.group) text")]
        self.assertEqual(len(drawn), 30)
        self.assertTrue(all(re.fullmatch(r"service-1\d\d", name or "") for name in drawn), drawn)
        self.assertTrue(self.page.find_all('a.edge[href*="why"]'))


class OptionalCallsTest(PageCase):
    def test_the_page_shows_them_as_the_command_does(self) -> None:
        shop = json.loads(SHOP_FILE.read_text())
        shop["catalog"]["declared"] = [
            {"from": "orders", "to": "ledger", "optional": True, "note": NOTE},
            {"from": "reports", "to": "web"},
        ]
        self.serve(shop)
        self.assertEqual(len(self.page.find_all("a.edge.declared")), 1)
        self.assertEqual(len(self.page.find_all("path[marker-start]")), 1)
        title = "Optional calls, as the catalog declares"
        for query, arguments, hit in ("", [], 0), ("&slow=9ms", ["--slow=9ms"], 4):
            self.page.open(f"/blast-radius?name=ledger{query}")
            answer = self.ask("blast-radius", "ledger", *arguments, self.map)
            self.assertEqual(len(answer["affected"]), hit)
            self.assertEqual([line.text for line in self.page.find_all(".headline")], answer["summary"])
            rows = self.shown(title, 4)
            self.assertEqual(rows, self.printed("ledger", *arguments, command="blast-radius")[title])
            self.assertEqual(rows[0][2], NOTE)
            self.assertIn("orders is proved to wait", rows[0][3])
        self.page.open("/service?name=orders")
        self.assertEqual(self.shown("What the catalog declares", 4), rows)


if __name__ == "__main__":
    unittest.main()

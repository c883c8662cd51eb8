"""Checks in a real browser that the page's rankings are those of `ripplemap critical`."""

import re
import unittest

from command_case import CommandCase
from large_map import make_versions
from page import Page, serve
from selenium.webdriver.common.keys import Keys

TABLES = """
return Object.fromEntries([...document.querySelectorAll(".card:not(.unknowns)")].map((card) => [
  card.querySelector("h2").innerText,
  [...card.querySelectorAll("tbody tr")].map((row) => [...row.cells].map((cell) => cell.textContent)),
]))
"""


def plain(cells: list[str]) -> list[str]:
    """Without the marks, which the page has as badges."""
    return [re.sub(r" ?\(?(entry|single) point\)?$", "", cell).strip() or "-" for cell in cells]


class RankingTest(CommandCase):
    def setUp(self) -> None:
        super().setUp()
        self.map = "--map=" + self.save("map.json", make_versions(1, 300, 500)[1])
        url, token = self.enterContext(serve(self.map))
        self.page = self.enterContext(Page(url))
        self.page.open(f"token={token}")

    def printed(self, *arguments: str) -> dict[str, list[list[str]]]:
        """Each table's rows, by its title."""
        blocks = [block.splitlines() for block in self.run_command("critical", *arguments, self.map).stdout.split("\n\n")]
        return {
            title: [plain(cells) for line in lines[1:] if len(cells := re.split(r"  +", line.strip())) > 4]
            for title, *lines in blocks
        }

    def shown(self, title: str, columns: int) -> list[list[str]]:
        return [plain(row[:columns]) for row in self.page.driver.execute_script(TABLES)[title]]

    def test_the_first_view_is_the_command(self) -> None:
        printed = self.printed("--limit=10")
        self.assertEqual(len(printed["Services"]), 10)
        self.assertEqual(self.shown("Services", 6), printed["Services"])
        self.assertEqual(self.shown("Hosts", 7), printed["Hosts"][:5])
        self.assertEqual(self.shown("Sites", 7), printed["Sites"])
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
        self.page.find("input[name=match]").send_keys("service-1", Keys.ENTER)
        expect("--sort=callers", "--reverse", "--match=service-1")
        self.page.find("input[type=checkbox]").click()
        expect("--sort=callers", "--reverse", "--match=service-1", "--single-points")

    def test_an_opened_group_has_a_picture_and_its_own_ranking(self) -> None:
        self.page.driver.execute_script("location.hash = arguments[0].getAttribute('href')", self.page.find('a.group[href*="team-1"]'))
        self.page.wait_for("Back to all groups")
        self.assertEqual(self.shown("What their loss would hit", 6), self.printed("--group=team-1")["Services"])
        drawn = [node.get_attribute("textContent") for node in self.page.find_all("a.node:not(.group) text")]
        self.assertEqual(len(drawn), 30)
        self.assertTrue(all(re.fullmatch(r"service-1\d\d", name or "") for name in drawn), drawn)
        self.assertTrue(self.page.find_all('a.edge[href*="why"]'))


if __name__ == "__main__":
    unittest.main()

"""Uses the web page in a real browser."""

import contextlib
import json
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

from page import Page, serve_maps
from programs import RIPPLEMAP, ROOT
from selenium.webdriver.common.keys import Keys

# Clicks the button if it is shown, and says whether the cluster agreed. Throws if the click sends nothing.
CLICK_PAUSE = """
const button = document.querySelector("button.danger"), send = window.fetch;
if (!button) return false;
let answer;
window.fetch = (...request) => (answer = send(...(window.clicked = request)));
button.click();
window.fetch = send;
return answer.then((response) => response.ok);
"""
# Says whether the click sent anything.
CLICK_RESUME = """
const send = window.fetch;
let sent = false;
window.fetch = (...request) => ((sent = true), send(...request));
document.querySelector("button.primary").click();
window.fetch = send;
return sent;
"""
REPEAT_CLICK = "return fetch(...window.clicked).then((response) => response.status)"
MARKUP = "<img src=x onerror=alert(1)> & #?/"
STORED_TEST = {
    "experiment": "e-2",
    "from": "orders",
    "to": "ledger",
    "kind": "calls",
    "outcome": "confirmed",
    "statistic": 25,
    "threshold": 20,
    "timing": {"lag_ms": [1, 2, 4, 8], "marked": [0, 0.1, 0, 0.3], "sham": [0.3, 0.1, 0, 0]},
    "progress": [
        {"at": "2027-01-01T10:59:00Z", "statistic": 3},
        {"at": "2027-01-01T11:00:00Z", "statistic": 25},
    ],
}
CATALOG = """
hosts: [{name: app, site: east, address: 10.9.0.2}]
services: [{name: front, port: 80, host: app, labels: {team: shop}}]
outside: [{name: bank, address: 192.0.2.0/24}]
never: [{name: stays inside, from: front, calls: (outside)}]
"""
DEPENDS = {"from": "orders", "to": "auth", "kind": "depends", "experiment": "e-d", "statistic": 30}
SLOT_TIMES = {"excess_ms": [-2, 0, 2, 4], "marked": [0, 1, 3, 9], "unmarked": [200, 900, 150, 20]}


def shop_versions(gains: dict[tuple[str, str], float]) -> list[dict[str, Any]]:
    text = (ROOT / "src/questions/query/testdata/shop.json").read_text()
    newer = json.loads(text.replace('"admin"', json.dumps(MARKUP)))
    newer["unexplained"].append({"client_address": "203.0.113.5", "to": "web", "doubt": "HANDSHAKE"})
    newer["edges"].append({**DEPENDS, "gain": 2, "gain_low": 1.5})
    newer["edges"][2]["waits"]["share"] = 1
    if gains:
        del newer["unresolved"]  # these two would leave other ways to ledger open
        newer["edges"][4]["calls_per_request"] = 0.2
    for (caller, callee), gain in gains.items():
        newer["edges"].append({"from": caller, "to": callee, "kind": "depends", "gain": gain})
    newer["catalog"]["never"] = [{"name": "apart", "from": ["web"], "depends": True, "to": ["ledger"]}]
    removed = {"from": "web", "to": "auth", "kind": "calls"}
    older = {**newer, "version": 6, "edges": [*newer["edges"][1:], removed]}
    older["published"] = "2027-01-01T11:00:00Z"
    pulses = {**DEPENDS, "outcome": "confirmed", "slot_times": SLOT_TIMES}
    no_slots = {**SLOT_TIMES, "marked": [0] * 4, "unmarked": [0] * 4}
    unpulsed = {**pulses, "experiment": "e-u", "slot_times": no_slots}
    return [older, {**newer, "tests": [STORED_TEST, unpulsed, pulses]}]


class SavedMapCase(unittest.TestCase):
    gains: dict[tuple[str, str], float] = {}
    page: Page
    token: str

    @classmethod
    def setUpClass(cls) -> None:
        url, cls.token = cls.enterClassContext(serve_maps(shop_versions(cls.gains)))
        cls.page = cls.enterClassContext(Page(url))

    def setUp(self) -> None:
        self.page.open(f"token={self.token}")

    def tearDown(self) -> None:
        log = self.page.driver.get_log("browser")
        self.assertEqual([entry for entry in log if "/api/v1/" not in entry["message"]], [])


class ChainsTest(SavedMapCase):
    gains = {("web", "orders"): 0.5, ("orders", "ledger"): 0.4}

    def test_a_blast_radius_tells_what_is_measured_what_waits_and_what_is_down(self) -> None:
        self.page.open("/service?name=ledger")
        rows = [row.text for row in self.page.find_all("tbody tr") if "→" in row.text and "%" in row.text]
        self.assertRegex(rows[0], r"(?s)orders.*measured\s+20\s+40%")
        self.assertRegex(rows[1], r"(?s)web.*inferred\s+20\s+20%")
        self.assertRegex(self.page.text(), r"possible, stale\s+up to 20\s+~40%, up to 100%")
        self.assertRegex(self.page.text(), r"doesn't know of the blast radius. Who has a fallback")
        self.page.open("/blast-radius?name=west")
        self.assertIn("2 services wholly down, and 1 with some instances lost", self.page.text())

    def test_the_pictures_show_the_gain_by_weight_both_ways(self) -> None:
        def widths(label: str, basis: str) -> list[float]:
            lines = self.page.find_all(f'svg[aria-label="{label}"] a.{basis} path:not(.target)')
            return [float(line.value_of_css_property("stroke-width").removesuffix("px")) for line in lines]

        self.page.open("/service?name=ledger")
        self.assertGreater(widths("Blast radius", "measured")[0], widths("Blast radius", "inferred")[0])
        self.page.open("/service?name=web")
        auth, ledger = widths("Dependencies", "inferred")
        self.assertGreater(auth, ledger)

    def test_several_names_can_be_slowed_at_once(self) -> None:
        self.page.open("/blast-radius")
        self.page.find("input[name=name]").send_keys("auth ledger")
        self.page.find("input[name=slow]").send_keys("50 ms", Keys.ENTER)
        self.page.wait_for("Entry points hit: web (up to 60 ms slower, inferred).")
        self.assertIn("extrapolation", self.page.text())

    def test_the_cells_are_the_commands(self) -> None:
        with tempfile.NamedTemporaryFile("w") as file:
            Path(file.name).write_text(json.dumps(shop_versions(self.gains)[1]))
            command = [RIPPLEMAP, "blast-radius", "auth", "--slow=50ms", f"--map={file.name}"]
            printed = subprocess.check_output(command, text=True)
        lines = [" ".join(line.split()) for line in printed.splitlines()]
        self.page.open("/blast-radius?name=auth&slow=50ms")
        rows = [row.find_elements("css selector", "td") for row in self.page.find_all("tbody tr")]
        hits = [cells for cells in rows if "→" in cells[-1].text]
        shown = [" ".join(cell.text for cell in [*cells[1:4], cells[5]]) for cells in hits]
        self.assertEqual(len(shown), 4)
        for cells, line in zip(shown, (line for line in lines if " -> " in line), strict=True):
            self.assertIn(cells, line)

    def test_a_broken_rule_names_its_pair(self) -> None:
        self.page.open("/health")
        self.assertRegex(self.page.text(), r"(?s)broken\s+apart.*web\s+ledger\s+inferred")


class SavedMapTest(SavedMapCase):
    def test_search_leads_to_a_service_and_an_edge_to_its_evidence(self) -> None:
        self.page.find(".search input").send_keys("ordres", Keys.ENTER)
        self.page.wait_for("Callees (2)")
        self.page.find('svg a.edge[href$="to=ledger"] text').click()
        self.page.wait_for("orders calls ledger.")
        for series in ("marked", "sham", "evidence", "threshold"):
            self.assertRegex(self.page.find(f"path.{series}").get_attribute("d"), r"^M[-\d.,L]+$")

    def test_seen_proved_and_awaited_calls_look_different(self) -> None:
        self.page.open("/")
        looks = set()
        for standing, count in {"waits": 3, "calls": 1, "seen": 1}.items():
            lines = self.page.find_all(f"a.edge.{standing} path:not(.target)")
            self.assertEqual(len(lines), count)
            looks.add(tuple(map(lines[0].value_of_css_property, ("stroke-width", "stroke-dasharray"))))
        self.assertEqual(len(looks), 3)
        self.page.open("/service?name=auth")
        self.assertEqual(self.page.find("a.edge.seen text").text, "1.5/s")

    def test_a_shared_link_survives_signing_in(self) -> None:
        self.page.find("nav > button").click()
        self.page.open("/service?name=ledger&version=6")
        self.page.find(".sign-in input").send_keys("not the token", Keys.ENTER)
        self.page.wait_for("isn't valid")
        self.page.find(".sign-in input").send_keys(self.token, Keys.ENTER)
        self.page.wait_for("Blast radius")
        self.assertEqual(self.page.find("nav .chip").text, "v6 pinned")

    def test_a_copied_link_lets_a_colleague_into_the_same_view(self) -> None:
        self.page.open("/why?from=orders&to=ledger")
        run = self.page.driver.execute_script
        run("navigator.clipboard.writeText = async (text) => { window.copied = text; }")
        self.page.find("nav span button").click()
        self.page.wait(lambda: self.page.find("nav span button").text == "Link copied")
        self.page.open(run("localStorage.clear(); return window.copied").partition("#")[2])
        self.assertIn("orders calls ledger.", self.page.text())
        self.assertNotIn(self.token, self.page.driver.current_url)

    def test_choosing_versions_to_compare_pins_no_other_view(self) -> None:
        self.page.open("/changes")
        self.page.find("label:nth-child(2) option:last-child").click()
        self.page.wait_for("6 → 6")
        self.assertEqual(self.page.find_all('nav a:not(.chip)[href*="version="]'), [])

    def test_changes_have_totals_that_filter_them_and_may_begin_at_a_time(self) -> None:
        self.page.open("/changes?since=7")
        self.page.find(".card form input").send_keys("2027-01-01T11:30", Keys.ENTER)
        self.page.wait_for("6 → 7")
        totals = [chip.text for chip in self.page.find_all("main .chip")]
        self.assertEqual(totals, ["2 in all", "1 added", "1 removed"])
        self.page.find('.chip[href*="change=added"]').click()
        self.page.wait(lambda: "a test showed its absence" not in self.page.text())
        self.assertIn("1 removed", self.page.text())

    def test_back_and_reload_keep_the_place(self) -> None:
        self.page.open("/service?name=orders")
        run = self.page.driver.execute_script
        run("scrollTo(0, 200); document.querySelector('td a[href*=ledger]').click()")
        self.page.wait(lambda: "ledger" in self.page.driver.title)
        for move in (self.page.driver.back, self.page.driver.refresh):
            move()
            self.page.wait_for("Callees (2)")
            self.assertEqual(run("return scrollY"), 200)

    def test_it_says_when_the_server_is_slow(self) -> None:
        self.assertFalse(self.page.find(".waiting").is_displayed())
        self.page.driver.execute_script("fetch = () => new Promise(() => {}); location.hash = '/coverage'")
        self.page.wait(self.page.find(".waiting").is_displayed, "nothing said that it waits")

    def test_names_stay_text(self) -> None:
        self.page.open("/service?name=orders")
        self.page.find('svg a.node[href*="img"]').click()
        self.page.wait(lambda: self.page.driver.title.startswith(MARKUP))
        self.assertEqual(self.page.find("h1").text, MARKUP)
        self.assertEqual(self.page.find_all("main img"), [])

    def test_each_view_answers_and_says_what_is_unknown(self) -> None:
        for fragment, expected in {
            "/?by=label:team&group=pay": "1 proved call among them",
            "/critical": "6 services",
            "/": "reports",
            "/blast-radius?name=west": "50%",
            "/changes": "a test showed its absence",
            "/coverage": "192.0.2.80 port 443",
            "/outside": "192.0.2.80:443",
            "/blast-radius?name=192.0.2.80&scope=outside": "traffic of unknown origin may be theirs. ledger",
            "/why?from=web&to=orders": "at most 1 of 10^13 tests",
            "/perimeter": "team=pay",
            "/perimeter?label=team%3Dpay": "pooled",
            "/why?from=web&to=auth": "was removed",
        }.items():
            with self.subTest(fragment):
                self.page.open(fragment)
                self.assertIn(expected, self.page.text())
                self.assertIn("What the map doesn't know", self.page.text())

    def test_a_perimeter_is_drawn_and_its_doubts_are_decided_before_its_rules_are_shown(self) -> None:
        def click(text: str) -> None:
            self.page.wait_for(text)
            button = next(button for button in self.page.find_all("button") if button.text == text)
            self.page.driver.execute_script("arguments[0].scrollIntoView({block: 'center'})", button)
            button.click()

        self.page.open("/perimeter")
        self.page.find("textarea[name=service]").send_keys("web\naut")
        click("Draw it")
        self.page.wait_for("NO ANSWER")
        self.page.find("textarea[name=service]").send_keys("h")
        click("Draw it")
        self.page.wait_for("1 channel in doubt")
        click("View")
        self.page.wait_for("all at once with “Allow the doubts”")
        click("Deny")
        self.page.wait(lambda: "channel in doubt" not in self.page.text())
        self.assertIn("deny+address+203.0.113.5", self.page.driver.current_url)
        click("View")
        self.page.wait_for("It is for the host edge1 alone")
        self.assertRegex(self.page.text(), r"table inet ripplemap_auth-[0-9a-f]{8} {")

        self.page.open("/perimeter?service=web&name=w")
        self.page.find("textarea[name=noted]").send_keys(
            "table inet ripplemap_w_trial { set noted_ip { elements = "
            "{ 10.0.0.3 . 10.0.0.1 . tcp . 80 counter packets 1 bytes 60 }; }; }")
        click("Read")
        self.page.wait_for("host cron1 -> web")

    def test_a_suggested_perimeter_keeps_its_counts_when_it_is_opened(self) -> None:
        self.page.open("/perimeter")
        for index in range(len(self.page.find_all(".card:not(.unknowns) tbody tr"))):
            self.page.open("/perimeter")
            row = self.page.find_all(".card:not(.unknowns) tbody tr")[index]
            listed = [cell.text for cell in row.find_elements("css selector", "td.number")][:3]
            row.find_element("css selector", "a").click()
            self.page.find(".figures")
            self.assertEqual([figure.text.split()[0] for figure in self.page.find_all("dd")][:3], listed)

    def test_an_address_finds_its_host_which_names_its_site(self) -> None:
        self.page.find(".search input").send_keys("10.0.1.1", Keys.ENTER)
        self.page.wait_for("If host db1 in site west fails")

    def test_a_dependency_has_a_plot_of_its_slots(self) -> None:
        self.page.open("/why?from=orders&to=auth")
        self.assertIn("2.00 (at least 1.50)", self.page.text())
        shapes = {self.page.find(f"path.{series}").get_attribute("d") for series in ("marked", "unmarked")}
        self.assertEqual(len(shapes), 2)
        self.assertRegex("".join(shapes), r"^[-\d.,LM]+$")
        self.assertIn("13 marked slots", self.page.text())
        self.page.open("/why?from=orders&to=auth&experiment=e-u")
        self.assertIn("too few to plot", self.page.text())
        self.assertEqual(self.page.find_all("path.marked"), [])

    def test_a_service_has_the_gaps_of_its_dependencies(self) -> None:
        self.page.open("/service?name=web")
        self.assertIn("What the map doesn't know of its dependencies", self.page.text())

    def test_a_time_that_is_not_understood_can_be_corrected(self) -> None:
        self.page.open("/changes?since=last+week")
        self.assertIn("NO ANSWER", self.page.text())
        since = self.page.find(".card form input")
        self.assertEqual(since.get_attribute("value"), "last week")
        since.clear()
        since.send_keys("6", Keys.ENTER)
        self.page.wait_for("6 → 7")

    def test_a_decision_keeps_what_was_typed_and_strict_rules_say_what_they_cut(self) -> None:
        self.page.open("/perimeter?service=web")
        self.page.find("input[name=name]").send_keys("typed")
        self.page.driver.execute_script("arguments[0].click()", self.page.find("td button"))
        self.page.wait_for("They are named typed")
        self.page.open("/perimeter?service=ledger&strict=true")
        self.assertRegex(self.page.text(), r"These rules may cut \d+ channels? that no edge proves")

    def test_a_wait_shows_its_own_experiments_statistic(self) -> None:
        self.page.open("/why?from=orders&to=auth&experiment=e-a")
        self.assertEqual(self.page.find("dd").text, "33")

    def test_a_question_takes_slashes_survives_a_correction_and_can_be_asked_again(self) -> None:
        self.page.open("/blast-radius")
        self.page.find("input[name=name]").send_keys("192.0.2.0/24, legder")
        self.page.find("input[name=slow]").send_keys("50", Keys.ENTER)
        self.page.wait_for("with its unit")
        self.page.find("input[name=slow]").send_keys(Keys.END, "ms", Keys.ENTER)
        self.page.find("main a").click()
        self.page.wait_for("If 192.0.2.0/24, ledger are 50 ms slower")
        self.page.driver.execute_script("fetch = () => new Promise(() => {})")
        self.page.find("form button").click()
        self.page.find('main[aria-busy="true"]')

    def test_search_takes_a_socket_and_says_when_it_opens_another_name(self) -> None:
        self.page.find(".search input").send_keys("10.0.1.1:5432", Keys.ENTER)
        self.page.wait_for("Port 5432")
        self.page.find(".search input").send_keys("app3", Keys.ENTER)
        self.page.wait_for("Nothing is named “app3”")

    def test_no_rules_are_shown_for_other_choices_than_those_in_view(self) -> None:
        def click(selector: str) -> None:
            self.page.driver.execute_script("arguments[0].click()", self.page.find(selector))

        self.page.open("/perimeter?service=auth&label=team%3Dpay")
        self.assertEqual(self.page.find("h1").text, "team=pay, auth")
        click("select ~ span button")
        self.page.wait_for("table inet")
        click("input[name=trial]")
        self.assertNotIn("table inet", self.page.text())
        self.page.find("input[name=name]").send_keys("x")
        click("select ~ span button")
        self.page.wait_for("The choices above have changed")
        click("input[name=strict]")
        self.page.wait(lambda: "strict=true" in self.page.driver.current_url)

    def test_the_picker_shows_a_comparison_with_the_empty_map(self) -> None:
        self.page.open("/changes?since=2020-01-01")
        self.assertEqual(self.page.find("option:checked").text, "v0")

    def test_a_misspelt_link_offers_the_right_one(self) -> None:
        self.page.open("/service?name=legder")
        self.page.find("main a").click()
        self.page.wait_for("Port 5432")

    def test_it_refuses_a_version_older_than_one_it_has_seen(self) -> None:
        self.addCleanup(self.page.driver.execute_script, "localStorage.clear()")
        self.page.driver.execute_script("localStorage['ripplemap.highest-version'] = 8")
        self.page.open("/coverage")
        self.assertIn("older than one that you have seen", self.page.text())


class ClusterTest(unittest.TestCase):
    def test_it_answers_and_only_an_operator_can_pause_and_resume(self) -> None:
        with contextlib.ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            (folder / "catalog.yaml").write_text(CATALOG)
            up = [RIPPLEMAP, "up", "--catalog=catalog.yaml"]
            cluster = stack.enter_context(
                subprocess.Popen(up, cwd=folder, stdout=subprocess.PIPE, text=True)
            )
            stack.callback(cluster.terminate)
            assert cluster.stdout is not None
            words = (word for line in cluster.stdout for word in line.split())
            url = next(word for word in words if word.startswith("https://"))
            page = stack.enter_context(Page(url))

            def open_as(role: str) -> None:
                token = (folder / f"ripplemap-cluster/clients/{role}/{role}.token").read_text().strip()
                page.open(f"token={token}")
                page.open("/experiments")

            def pause() -> bool:
                """False after a refusal, as by a cluster that is between leaders."""
                return bool(page.driver.execute_script(CLICK_PAUSE)) or "Paused" in page.text()

            open_as("operator")
            page.wait_for("Running")
            page.wait(pause, "the cluster never agreed to pause")
            page.wait_for("Paused")
            subprocess.run([RIPPLEMAP, "resume"], cwd=folder, check=True)
            page.wait(lambda: page.driver.execute_script(REPEAT_CLICK) == 409, "a late click was not refused")
            page.wait_for("Running")
            subprocess.run([RIPPLEMAP, "pause"], cwd=folder, check=True)
            open_as("reader")
            page.wait_for("Paused")
            self.assertIsNotNone(page.find("button.primary:disabled"))
            for fragment, expected in {
                "/blast-radius?name=east&name=bank": "By team: shop (1 down).",
                "/service?name=front": "Health of 0 calls",
                "/health": "app is silent",
            }.items():
                page.open(fragment)
                page.wait_for(expected)
            open_as("operator")
            page.wait_for("Paused")
            page.driver.execute_script("document.querySelector('button.primary').click()")
            page.wait_for("Running")

            page.driver.execute_script("performance.now = () => 0")  # any two clicks are a double click
            page.wait(pause, "the cluster never agreed to pause")
            page.wait_for("Paused")
            self.assertFalse(page.driver.execute_script(CLICK_RESUME))
            page.driver.execute_script("document.querySelector('button.primary').focus({focusVisible: true})")
            subprocess.run([RIPPLEMAP, "resume"], cwd=folder, check=True)
            page.wait_for("Running")


if __name__ == "__main__":
    unittest.main()

#!/usr/bin/python3
"""Times the commands, the API's queries and the page's views on a large made-up map."""

import argparse
import http.client
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
import urllib.parse
from collections.abc import Callable
from pathlib import Path

import large_map
from page import Page, serve
from programs import RIPPLEMAP

COMMAND_RUNS = 1
QUERY_RUNS = 20
VIEW_RUNS = 5
AFTER_PAINT = "requestAnimationFrame(() => setTimeout(() => arguments[0](performance.now())))"


def report(name: str, runs: int, measure: Callable[[], float]) -> None:
    times = [measure() for _ in range(runs)]
    print(f"{name:<66} median {statistics.median(times):6.1f} ms   worst {max(times):6.1f} ms", flush=True)


def time_commands(older: Path, newer: Path, fill: Callable[[str], str]) -> None:
    """Gives CPU time, which other work on the machine changes less than it does the time that passes."""

    def used() -> float:
        return os.times().children_user + os.times().children_system

    def run(*arguments: str) -> float:
        start = used()
        subprocess.run([RIPPLEMAP, *arguments], stdout=subprocess.DEVNULL, check=True)
        return (used() - start) * 1000

    for command in [
        "status",
        "blast-radius service-{n}",
        "blast-radius service-{n} --format=json",
        "why service-{n} service-0",
        "coverage",
        "perimeter",
        "perimeter --label=team=team-{team} --format=nftables",
        "perimeter --label=team=team-{team} --format=kubernetes",
    ]:
        report(f"ripplemap {command}", COMMAND_RUNS, lambda: run(*fill(command).split(), f"--map={newer}"))
    report("ripplemap diff", COMMAND_RUNS, lambda: run("diff", str(older), str(newer)))


def time_queries(url: str, token: str, fill: Callable[[str], str]) -> None:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc)

    def ask(query: str) -> float:
        start = time.perf_counter()
        connection.request("GET", f"/api/v1/{fill(query)}", headers={"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        body = response.read()
        assert response.status == 200, body
        return (time.perf_counter() - start) * 1000

    for version in (1, 2):
        report(f"the first query of version {version}", 1, lambda: ask(f"coverage?limit=0&version={version}"))
    for query in [
        "search?q=srevice-{n}",
        "service?name=service-{n}",
        "service?name=service-0",
        "blast-radius?name=service-{n}",
        "blast-radius?name=service-{n}&limit=100000",
        "blast-radius?name=east",
        "why?from=service-{n}&to=service-0",
        "diff?since=1",
        "coverage",
        "overview",
        "overview?by=community",
        "perimeter?label=team%3Dteam-{team}",
        "perimeter?label=team%3Dteam-0",
        "perimeter?label=team%3Dteam-{team}&format=nftables",
        "suggested-perimeters",
    ]:
        report(query, QUERY_RUNS, lambda: ask(query))


def time_views(url: str, token: str, fill: Callable[[str], str]) -> None:
    with Page(url) as page:

        def show(view: str) -> float:
            page.open(fill(view))
            elapsed = float(page.driver.execute_async_script(AFTER_PAINT))
            assert "No answer" not in page.driver.title, page.text()
            return elapsed

        page.open(f"token={token}")
        for view in [
            "/",
            "/service?name=service-{n}",
            "/service?name=service-0",
            "/blast-radius?name=east",
            "/why?from=service-{n}&to=service-0",
            "/changes",
            "/coverage",
            "/perimeter",
            "/perimeter?label=team%3Dteam-0",
        ]:
            report(f"page #{view}", VIEW_RUNS, lambda: show(view))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--services", type=int, default=4000)
    parser.add_argument("--edges", type=int, default=60000)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    options = parser.parse_args()
    print(options)
    rng = random.Random(options.seed)

    def fill(template: str) -> str:
        n = rng.randrange(large_map.TEAM_SIZE, options.services)
        return template.format(n=n, team=n // large_map.TEAM_SIZE)

    with tempfile.TemporaryDirectory() as folder:
        older, newer = files = [Path(folder, "older.json"), Path(folder, "newer.json")]
        versions = large_map.make_versions(options.seed, options.services, options.edges)
        for file, content in zip(files, versions):
            file.write_text(json.dumps(content))
        time_commands(older, newer, fill)
        with serve(f"--map={older}", f"--map={newer}") as (url, token):
            time_queries(url, token, fill)
            time_views(url, token, fill)


if __name__ == "__main__":
    main()

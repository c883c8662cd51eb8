#!/usr/bin/python3
"""Times the commands, the API's queries and the page's views, on a made-up or saved map, or a cluster."""

import argparse
import http.client
import json
import random
import ssl
import statistics
import subprocess
import tempfile
import time
import urllib.parse
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import large_map
from page import Page, serve
from programs import RIPPLEMAP

COMMAND_RUNS = 3
NEW_VERSIONS = 5
QUERY_RUNS = 9
VIEW_RUNS = 5
AFTER_PAINT = "requestAnimationFrame(() => setTimeout(() => arguments[0](performance.now())))"
Fill = Callable[[str], str]


def report(name: str, runs: int, measure: Callable[[], float]) -> None:
    times = [measure() for _ in range(runs)]
    print(f"{name:<66} median {statistics.median(times):6.1f} ms   worst {max(times):6.1f} ms", flush=True)


def time_commands(source: str, versions: list[str], fill: Fill) -> None:
    def run(*arguments: str) -> float:
        start = time.perf_counter()
        subprocess.run([RIPPLEMAP, *arguments], stdout=subprocess.DEVNULL, check=True)
        return (time.perf_counter() - start) * 1000

    for command in [
        "status",
        "critical",
        "blast-radius {service}",
        "blast-radius {service} --format=json",
        "blast-radius {popular}",
        "dependencies {service}",
        "why {service} {popular}",
        "coverage",
        "perimeter",
        "perimeter {service} --deny-doubts=all --accept=all --format=nftables",
        "perimeter {service} --deny-doubts=all --accept=all --format=kubernetes",
    ]:
        report(f"ripplemap {command}", COMMAND_RUNS, lambda: run(*fill(command).split(), source))
    report("ripplemap diff", COMMAND_RUNS, lambda: run("diff", *versions))


def time_new_versions(source: str, fill: Fill) -> None:
    def run(command: str) -> Any:
        return json.loads(subprocess.check_output([RIPPLEMAP, *command.split(), source, "--format=json"]))

    def ask_until_new() -> float:
        """Asks without a pause, and gives the time of the first answer that is about a new version."""
        first = run("outside")["version"]
        while True:
            start = time.perf_counter()
            if run(fill("blast-radius {service} --limit=10"))["version"] > first:
                return (time.perf_counter() - start) * 1000

    report("the first command on a new version", NEW_VERSIONS, ask_until_new)


def time_queries(connection: http.client.HTTPConnection, token: str, newest: int, fill: Fill) -> None:
    def ask(query: str) -> float:
        start = time.perf_counter()
        connection.request("GET", f"/api/v1/{fill(query)}", headers={"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        body = response.read()
        assert response.status == (404 if "name={misspelt}" in query else 200), body
        return (time.perf_counter() - start) * 1000

    for version in (newest - 1, newest):
        report(f"the first query of version {version}", 1, lambda: ask(f"coverage?limit=0&version={version}"))
    for query in [
        "search?q={misspelt}",
        "critical?limit=10",
        "critical?list=services&sort=name&limit=1000",
        "service?name={service}",
        "service?name={popular}",
        "blast-radius?name={service}",
        "blast-radius?name={service}&limit=100000",
        "blast-radius?name={site}",
        "blast-radius?name={misspelt}",
        "dependencies?name={service}",
        "move?name={service}&rtt=20ms",
        "move?name={popular}&rtt=20ms",
        "outside",
        "why?from={service}&to={popular}",
        f"diff?since={newest - 1}",
        "coverage",
        "overview",
        "overview?by=community",
        "check",
        "export?format=csv",
        "perimeter?service={service}",
        "perimeter?service={popular}",
        "perimeter?service={service}&deny_doubts=all&accept=all&format=nftables",
        "suggested-perimeters",
    ]:
        report(query, QUERY_RUNS, lambda: ask(query))


def time_views(url: str, token: str, fill: Fill) -> None:
    with Page(url) as page:

        def show(view: str) -> float:
            page.open(fill(view))
            elapsed = float(page.driver.execute_async_script(AFTER_PAINT))
            assert "No answer" not in page.driver.title, page.text()
            return elapsed

        page.open(f"token={token}")
        for view in [
            "/",
            "/critical",
            "/service?name={service}",
            "/service?name={popular}",
            "/blast-radius?name={site}",
            "/why?from={service}&to={popular}",
            "/changes",
            "/coverage",
            "/perimeter",
            "/perimeter?service={popular}",
        ]:
            report(f"page #{view}", VIEW_RUNS, lambda: show(view))


def filler(content: Any, rng: random.Random) -> Fill:
    """Fills a question in with a random service, or with the one that most others call."""
    services = {service["name"] for service in content["catalog"]["services"]}
    popular = Counter(edge["to"] for edge in content["edges"]).most_common(1)[0][0]
    others = sorted(services - {popular})
    site = content["catalog"]["hosts"][0]["site"]

    def fill(template: str) -> str:
        service = rng.choice(others)
        return template.format(
            service=service,
            misspelt=service[1] + service[0] + service[2:],
            popular=popular,
            site=site,
        )

    return fill


def time_saved_map(options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as folder:
        older, newer = files = [Path(folder, "older.json"), Path(folder, "newer.json")]
        if options.map:
            saved = json.loads(options.map.read_text())
            versions = [{**saved, "version": 1, "edges": saved["edges"][100:]}, {**saved, "version": 2}]
        else:
            versions = large_map.make_versions(options.seed, options.services, options.edges)
        for file, content in zip(files, versions):
            file.write_text(json.dumps(content))
        fill = filler(content, random.Random(options.seed))
        time_commands(f"--map={newer}", [str(older), str(newer)], fill)
        with serve(f"--map={older}", f"--map={newer}") as (url, token):
            time_queries(http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc), token, 2, fill)
            time_views(url, token, fill)


def time_cluster(options: argparse.Namespace) -> None:
    client = options.cluster / "clients/reader"
    source = f"--config={client}/config.yaml"
    content = json.loads(subprocess.check_output([RIPPLEMAP, "map", source]))
    newest = content["version"]
    print(f"version {newest}: {len(content['edges'])} edges, {len(content['unexplained'])} unexplained")
    fill = filler(content, random.Random(options.seed))
    time_new_versions(source, fill)
    time_commands(source, [str(newest - 1), str(newest), source], fill)
    trust = ssl.create_default_context(cafile=client / "authority.pem")
    token = (client / "reader.token").read_text().strip()
    time_queries(http.client.HTTPSConnection(options.api, context=trust), token, newest, fill)
    time_views(f"https://{options.api}/", token, fill)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--services", type=int, default=4000)
    parser.add_argument("--edges", type=int, default=60000)
    parser.add_argument("--map", type=Path, help="a saved map, in the place of a made-up one")
    parser.add_argument("--cluster", type=Path, help="the `init` folder of a running cluster")
    parser.add_argument("--api", default="127.0.0.1:7442", help="one of that cluster's controllers")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    options = parser.parse_args()
    print(options)
    (time_cluster if options.cluster else time_saved_map)(options)


if __name__ == "__main__":
    main()

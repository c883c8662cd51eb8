"""Runs commands against the cluster that `ripplemap up` starts."""

import contextlib
import json
import os
import shutil
import subprocess
import tempfile
import time
import unittest
from collections.abc import Iterator
from pathlib import Path

from programs import RIPPLEMAP

CATALOG = "host,site,address,service,port\napp,east,10.9.0.2,front,80\ndb,west,10.9.0.3,back,5432\n"


class UpTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.cluster = self.folder / "ripplemap-cluster"

    @contextlib.contextmanager
    def up(self, *options: str) -> Iterator[Iterator[str]]:
        """Gives the lines that it prints."""
        command = [RIPPLEMAP, "up", *options]
        with subprocess.Popen(command, cwd=self.folder, stdout=subprocess.PIPE, text=True) as process:
            assert process.stdout is not None
            try:
                yield process.stdout
            finally:
                process.terminate()

    def await_line(self, lines: Iterator[str], words: str) -> None:
        self.assertTrue(any(words in line for line in lines), f"it ended without saying {words!r}")

    def run_command(self, *arguments: str, exit_code: int = 0) -> str:
        command = [RIPPLEMAP, *arguments]
        env = os.environ | {"XDG_STATE_HOME": str(self.folder / "state")}
        result = subprocess.run(
            command, cwd=self.folder, env=env, capture_output=True, text=True, check=False
        )
        self.assertEqual(result.returncode, exit_code, result.stderr)
        return result.stdout + result.stderr

    def await_version_on_collectors(self) -> None:
        """They hear of one just after it is published, and only they can tell that it was lost."""
        files = [node / "data/flows/version" for node in self.cluster.glob("nodes/collector-*")]
        self.assertTrue(files)
        deadline = time.monotonic() + 30
        while not all(file.stat().st_size > 0 for file in files):
            self.assertLess(time.monotonic(), deadline, "a collector has saved no version")
            time.sleep(0.05)

    def lose(self, *roles: str) -> None:
        for data in self.cluster.glob("nodes/*/data"):
            if data.parent.name.startswith(roles):
                shutil.rmtree(data)

    def test_no_command_skips_a_site_that_its_config_lacks(self) -> None:
        (self.folder / "catalog.csv").write_text(CATALOG)
        with self.up("--catalog", "catalog.csv") as lines:
            self.await_line(lines, "The cluster is up")
            self.run_command("flows", "query")
            (self.folder / "saved.json").write_text(self.run_command("map"))
            for question in ("blast-radius west", "why front back", "outside", "perimeter", "diff 0"):
                there = self.run_command(*question.split(), "--map=saved.json")
                version = json.loads((self.folder / "saved.json").read_text())["version"]
                self.assertEqual(self.run_command(*question.split(), f"--at={version}"), there)
            config = self.cluster / "clients/operator/config.yaml"
            config.write_text(config.read_text().replace("site: west", "site: east"))
            for command in ("flows query", "catalog discover", "perimeter back --dry-run"):
                self.assertIn("lacks site west", self.run_command(*command.split(), exit_code=1))
            self.assertIn("lacks site west", self.run_command("flows", "query", "--partial"))
        (self.folder / "map.json").write_text('{"edges": []}')
        dry_run = "perimeter back --dry-run --map map.json --catalog catalog.csv"
        self.assertIn("no controller tells", self.run_command(*dry_run.split(), exit_code=1))

    def test_outside_names_are_dropped_only_with_retire(self) -> None:
        (self.folder / "catalog.csv").write_text(CATALOG)
        named = "outside: [{name: bank, address: 192.0.2.1}]\n"
        (self.folder / "named.yaml").write_text(self.run_command("catalog", "show", "catalog.csv") + named)
        with self.up("--catalog", "named.yaml") as lines:
            self.await_line(lines, "The cluster is up")
            self.assertIn("under `outside`", self.run_command("catalog", "apply", "catalog.csv", exit_code=1))
            self.run_command("catalog", "apply", "--retire", "catalog.csv")

    def test_a_cluster_that_has_lost_its_map_stays_up_to_be_mended(self) -> None:
        with self.up() as lines:
            self.await_line(lines, "The cluster is up")
            self.await_version_on_collectors()
        shutil.copytree(self.cluster, self.folder / "young")
        self.lose("controller", "etcd")
        with self.up() as lines:
            self.await_line(lines, "start-afresh")
            self.run_command("start-afresh", "--after", "100")
            self.await_line(lines, "The cluster is up")
            self.run_command("map")

        # Now only the command line knows of version 101.
        shutil.rmtree(self.cluster)
        (self.folder / "young").rename(self.cluster)
        self.lose("controller", "etcd")
        with self.up() as lines:
            self.await_line(lines, "start-afresh")
            said = self.run_command("start-afresh", "--after", "0")
        self.assertGreater(int(said.split("from version ")[1].split(".")[0]), 101)

    def test_the_highest_version_is_remembered_when_the_authority_is_replaced(self) -> None:
        with self.up() as lines:
            self.await_line(lines, "The cluster is up")
            self.run_command("map")
        (noted,) = self.folder.glob("state/ripplemap/*.version")
        noted.write_text("1000\n")
        (self.cluster / "authority/cluster-id").unlink(missing_ok=True)  # as 0.3.0 left the folder
        for _ in range(2):
            (self.cluster / "authority/ripplemap.pem").unlink()
            self.run_command("init")
        with self.up() as lines:
            self.await_line(lines, "The cluster is up")
            for role in ("operator", "reader"):
                config = str(self.cluster / "clients" / role / "config.yaml")
                self.assertIn("1000 has been seen", self.run_command("map", "--config", config, exit_code=1))


if __name__ == "__main__":
    unittest.main()

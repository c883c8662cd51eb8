"""What the measuring scripts share: running `ripplemesh`, and printing tables."""

import argparse
import hashlib
import json
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]

KINDS = ("calls", "reaches", "precedes", "waits")
SENSORS = ("connections", "requests", "owners")
BUILT_PROGRAM = Path(__file__).resolve().parents[1] / "build/bin/ripplemesh"


def numbers(text: str) -> list[int]:
    """Reads "1,5-7" as 1, 5, 6 and 7."""
    ranges = [[int(end) for end in part.split("-", 1)] for part in text.split(",")]
    if any(ends[0] > ends[-1] for ends in ranges):
        raise ValueError(text)
    return sorted({number for ends in ranges for number in range(ends[0], ends[-1] + 1)})


def existing_file(text: str) -> Path:
    if not Path(text).is_file():
        raise argparse.ArgumentTypeError(f"{text}: no such file")
    return Path(text).resolve()


def add_common_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--seeds", type=numbers, required=True, help="such as 1,5-7")
    parser.add_argument("--out", type=Path, required=True, help="for results; runs found there are reused")
    parser.add_argument("--program", type=existing_file, default=str(BUILT_PROGRAM), help="ripplemesh")
    parser.add_argument("--sensor", choices=SENSORS, help="for every host (default: as the mesh says)")
    parser.add_argument("--threads", type=int, help="for each simulation (default: all cores)")


class Runner:
    """Runs `ripplemesh`, and keeps each result under a hash of the program, the mesh and the options."""

    def __init__(self, args: argparse.Namespace) -> None:
        self._program: Path = args.program
        self._threads = ["--threads", str(args.threads)] if args.threads else []
        self._sensor = ["--sensor", args.sensor] if args.sensor else []
        self._runs: Path = args.out / "runs"
        self._runs.mkdir(parents=True, exist_ok=True)

    def run(self, *arguments: object) -> str:
        command = [str(word) for word in (self._program, *arguments)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode != 0:
            sys.exit(done.stderr.strip() or f"ripplemesh {arguments[0]} ended with code {done.returncode}")
        return done.stdout

    def simulate(self, mesh: Path, seed: int, times: Sequence[int], options: Sequence[str] = ()) -> Json:
        """The summary of a run until the last of `times`, with each of them in its timeline."""
        command = ["simulate", "--seed", seed, "--seconds", times[-1], "--snapshots", _list(times), *options]
        command += self._sensor
        result = self._result(mesh, command)
        if not result.exists():
            with tempfile.TemporaryDirectory(dir=self._runs) as folder:
                self.run(*command, mesh, "--out", folder, *self._threads)
                Path(folder, "summary.json").rename(result)
        summary: Json = json.loads(result.read_text())
        return summary

    def sweep(self, mesh: Path, seed: int, times: Sequence[int], options: Sequence[str] = ()) -> list[Json]:
        command = ["sweep", "--seed", seed, "--seconds", _list(times), *options, *self._sensor]
        result = self._result(mesh, command)
        if not result.exists():
            result.write_text(self.run(*command, mesh, *self._threads))
        return [json.loads(line) for line in result.read_text().splitlines()]

    def _result(self, mesh: Path, command: Sequence[object]) -> Path:
        print(f"{mesh.name}:", *command, file=sys.stderr)
        inputs = self._program.read_bytes() + mesh.read_bytes() + repr(command).encode()
        return self._runs / f"{mesh.stem}-{command[0]}-{hashlib.sha256(inputs).hexdigest()[:12]}.json"


def _list(times: Sequence[int]) -> str:
    return ",".join(map(str, times))


def markdown_table(heading: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines = [heading, ["---"] * len(heading), *rows]
    return "".join(f"| {' | '.join(map(str, line))} |\n" for line in lines)

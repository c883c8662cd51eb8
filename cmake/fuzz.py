"""Runs a libFuzzer program under caps on memory and time.

By default it gets its seeds and a fixed series of changes to them. libFuzzer's own choice of inputs follows
coverage, which varies with addresses and clocks, so even with a seed it could fail only now and then.
"""

import argparse
import random
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

CAPS = ["-timeout=10", "-rss_limit_mb=2048", "-malloc_limit_mb=512"]
FOUND = "found.tar.xz"
MOST_KEPT = 150


def read_seeds(folder: Path) -> list[bytes]:
    seeds = [file.read_bytes() for file in sorted(folder.glob("*")) if file.name != FOUND]
    if (folder / FOUND).exists():
        with tarfile.open(folder / FOUND) as found:
            seeds += [file.read() for file in map(found.extractfile, found) if file]
    return seeds


def mutate(seeds: list[bytes], dice: random.Random) -> bytes:
    data = bytearray(dice.choice(seeds))
    for _ in range(dice.randint(1, 3)):
        at, length = dice.randint(0, len(data)), dice.choice([1, 1, 2, 4, 8, 32])
        donor = dice.choice(seeds)
        piece = donor[dice.randint(0, len(donor)):][:length]
        choices = [b"", piece, dice.randbytes(length), b"\0" * length, b"\xff" * length]
        data[at:at + length] = dice.choice([*choices, bytes(data[at:at + length]) * 50])
    return bytes(data)


def keep(program: str, corpus: Path, folder: Path) -> None:
    """Saves an even sample, by size, of the inputs that each reach code of their own."""
    with tempfile.TemporaryDirectory() as merged:
        subprocess.run([program, *CAPS, "-set_cover_merge=1", "-use_counters=0", merged, corpus], check=True)
        files = sorted(Path(merged).iterdir(), key=lambda file: -file.stat().st_size)
        folder.mkdir(exist_ok=True)
        with tarfile.open(folder / FOUND, "w:xz") as found:
            for number, file in enumerate(files[::len(files) // MOST_KEPT + 1]):
                entry = tarfile.TarInfo(str(number))
                entry.size = file.stat().st_size
                with file.open("rb") as content:
                    found.addfile(entry, content)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("seeds", type=Path)
    parser.add_argument("--runs", type=int, default=2000)
    parser.add_argument("--explore", metavar="SECONDS", help=f"search by coverage, and renew SEEDS/{FOUND}")
    options = parser.parse_args()
    seeds = read_seeds(options.seeds)
    dice = random.Random(1)
    changed = [] if options.explore else [mutate(seeds, dice) for _ in range(options.runs)]
    with tempfile.TemporaryDirectory() as corpus:
        for number, data in enumerate(seeds + changed):
            Path(corpus, str(number)).write_bytes(data)
        length = [f"-max_total_time={options.explore}"] if options.explore else ["-runs=0", "-seed=1"]
        if subprocess.run([options.program, *CAPS, *length, corpus]).returncode != 0:
            sys.exit(1)
        if options.explore:
            keep(options.program, Path(corpus), options.seeds)


if __name__ == "__main__":
    main()

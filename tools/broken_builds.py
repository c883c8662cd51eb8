#!/usr/bin/env python3
"""Shows that `ripplemesh faults` catches a system that breaks a promise.

It needs root, and scripts/build first.

Each flaw below is put into a scratch copy of the sources, and `ripplemap` is built from it. The real checker
then runs that build, and must fail with the right breach. Exits 0 only if it catches them all.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


@dataclass(frozen=True)
class Edit:
    file: str
    old: str
    new: str


@dataclass(frozen=True)
class Flaw:
    promise: str
    breach: str  # a pattern for the verdict's words
    edits: tuple[Edit, ...]
    seed: int  # one that draws the faults which this flaw needs


def flaw(promise: str, breach: str, *edits: tuple[str, str, str], seed: int = 128) -> Flaw:
    return Flaw(promise, breach, tuple(Edit(*edit) for edit in edits), seed)


FLAWS = {
    "no-budget": flaw(
        "budget",
        r"[1-9]\d* holds over 2%",
        ("src/engine/budget/trial.h", " || !MomentIsAffordable(account, *credit, now, moment)", ""),
    ),
    "long-holds": flaw(
        "budget",
        "held a start for",
        ("src/roles/agent/kernel/delay_line.cc", "LaneClass(lane, hold), hold)", "LaneClass(lane, hold), 6000)"),
        ("src/engine/budget/trial.h", "kHoldLimitUs = 5000", "kHoldLimitUs = 11000"),
    ),
    "forgotten-holds": flaw(
        "budget",
        "after it forgot its budgets",
        ("src/roles/agent/kernel/datapath.cc", "MonotonicNow() + kBudgetMemoryUs;", "MonotonicNow();"),
        seed=4,
    ),
    "no-limits": flaw(
        "budget",
        "after its budget became",
        ("src/roles/controller/leader/plan_board.cc", "BudgetOf(policy_, ", "BudgetOf({}, "),
        ("src/roles/controller/leader/rounds.cc", "mapper_->SetPolicy(settings.settings().policy());", ""),
    ),
    "long-lease": flaw(
        "failed injector",
        "after a (KILL|FREEZE)",
        ("src/roles/agent/kernel/datapath.cc", "MonotonicNow() + kLease)", "MonotonicNow() + 20 * kLease)"),
    ),
    "no-pause": flaw(
        "failed injector",
        "after a PAUSE",
        (
            "src/roles/controller/leader/plan_board.cc",
            "paused || policy_.paused() || allowed == 0",
            "allowed == 0",
        ),
        ("src/engine/mapper/scheduler.cc", " || knowledge.policy.paused()", ""),
    ),
    "long-plans": flaw(
        "failed injector",
        "after a POWER_LOSS",
        ("src/roles/controller/leader/plan_board.cc", "asked_at + kFreshness", "asked_at + 10 * kFreshness"),
        seed=85,
    ),
    "no-sync": flaw(
        "durability",
        "is missing",
        ("src/roles/collector/store/disk.cc", "fdatasync(file_.get())", "0"),
    ),
    "no-restoring": flaw(
        "durability",
        "is missing|copies in the end",
        (
            "src/roles/collector/server/restorer.cc",
            "if (HeldApart(elsewhere, id, index, apart)) continue;",
            "continue;",
        ),
    ),
    "copies-by-disk": flaw(
        "durability",
        "is missing|copies in the end",
        (
            "src/roles/collector/server/machines.cc",
            "if (one_name_) return true;",
            "if (peer < peers_.size()) return true;",
        ),
    ),
    "blind-heartbeats": flaw(
        "failed injector",
        "after a PARTIAL_CUT",
        (
            "src/roles/collector/server/forwarder.cc",
            "kConfirmationLife = 100 * kMillisecond",
            "kConfirmationLife = kHour",
        ),
    ),
    "wrong-statistic": flaw(
        "evidence",
        "but its evidence gives",
        ("src/engine/stats/bets.cc", "std::log(sum / N)", "std::log(sum)"),
    ),
    "no-attribution": flaw(
        "evidence",
        "it is false",
        ("src/engine/mapper/question.cc", "if (!moved) return {};", "if (!moved) moved = Moved();"),
        ("src/engine/stats/bets.cc", "return SideStatistic(tally, 1);", "return 100 + tally.empty();"),
    ),
    "stale-reads": flaw(
        "versions",
        "gave version",
        (
            "src/roles/controller/server/controller.cc",
            "pb::Head head = version == kNewestVersion ? ConfirmedHead() : Current().head.value;",
            "thread_local pb::Head head; try { head = ConfirmedHead(); } catch (const Unavailable&) {}",
        ),
    ),
    "forgetful-leader": flaw(
        "versions",
        "without a newer test",
        ("src/roles/controller/leader/rounds.cc", "if (!state.empty()) mapper_->Restore(state);", ""),
    ),
    "unsaved-settings": flaw(
        "versions",
        "but the last change was|of the settings after",
        (
            "src/roles/controller/leader/publisher.cc",
            "if (now.settings.value.settings().revision() > draft.head.settings().settings().revision())",
            "draft.head.mutable_settings()->mutable_settings()->clear_policy(); if (false)",
        ),
    ),
    "eager-restore": flaw(
        "versions",
        "has lost version|was not lost",
        ("src/roles/controller/server/restore.cc", "!NeedsRestoring(request, current, archive)", "false"),
    ),
    "lossy-spans-tested": flaw(
        "no partial data",
        "only incomplete spans hold",
        (
            "src/roles/collector/client/listing.cc",
            "sealed_batches > 0 && !lossy && ",
            "sealed_batches > 0 && ",
        ),
    ),
    "gaps-hidden": flaw(
        "no partial data",
        "is sealed whole, but lacks [1-9]",
        ("src/roles/agent/recorder.cc", ".seal.gap = true;", ".seal.gap = false;"),
    ),
    "silent-status": flaw(
        "no partial data",
        "the status did not show",
        ("src/roles/controller/leader/site_health.cc", "problem.set_reason(reason);", ""),
    ),
}


def copy_sources(sources: Path) -> None:
    names = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True).split("\0")[:-1]
    for name in names:
        (sources / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, sources / name)
    configure = ["cmake", "-GNinja", "-Bbuild", "-DCMAKE_CXX_COMPILER_LAUNCHER=ccache"]
    subprocess.run(configure, cwd=sources, check=True, stdout=subprocess.DEVNULL)


def build(sources: Path, broken: Flaw, programs: Path) -> None:
    """Leaves the real programs in `programs`, but for a broken `ripplemap`."""
    originals = {sources / edit.file: (sources / edit.file).read_text() for edit in broken.edits}
    for edit in broken.edits:
        text = (sources / edit.file).read_text()
        if edit.old not in text:
            sys.exit(f"{edit.file} no longer has {edit.old!r}; bring this flaw up to date")
        (sources / edit.file).write_text(text.replace(edit.old, edit.new))
    ninja = ["ninja", "-Cbuild", "ripplemap"]
    done = subprocess.run(ninja, cwd=sources, check=False, capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(done.stdout)
    shutil.copytree(ROOT / "build/bin", programs)
    shutil.copy(sources / "build/bin/ripplemap", programs)
    for path, text in originals.items():
        path.write_text(text)


def is_caught(name: str, folder: Path, seconds: int, seed: int) -> bool:
    options = [f"--seconds={seconds}", f"--seed={seed}", f"--out={folder}/out"]
    command = [f"{folder}/bin/ripplemesh", "faults", *options]
    done = subprocess.run(command, check=False, capture_output=True, text=True)
    shutil.rmtree(folder)
    section = re.search(rf"^BROKEN {FLAWS[name].promise}.*\n((?: .*\n)+)", done.stdout, re.MULTILINE)
    breach = section and re.search(rf".*(?:{FLAWS[name].breach}).*", section[1])
    if done.returncode != 0 and breach:
        print(f"caught {name:<19}{breach[0].strip()}", flush=True)
        return True
    print(f"MISSED {name}, with exit code {done.returncode}\n{done.stdout}{done.stderr}", flush=True)
    return False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("flaws", nargs="*", metavar="FLAW", help=f"by default all: {', '.join(FLAWS)}")
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--seed", type=int, help="by default, one that draws what each flaw needs")
    parser.add_argument("--jobs", type=int, default=4, help="labs at once")
    options = parser.parse_args()
    if unknown := set(options.flaws) - set(FLAWS):
        parser.error(f"no such flaw: {', '.join(unknown)}")
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.jobs) as labs:
        sources = Path(scratch) / "sources"
        copy_sources(sources)
        results = []
        for name in options.flaws or FLAWS:
            folder = Path(scratch) / name
            build(sources, FLAWS[name], folder / "bin")
            seed = FLAWS[name].seed if options.seed is None else options.seed
            results.append(labs.submit(is_caught, name, folder, options.seconds, seed))
        caught = sum(result.result() for result in results)
    print(f"{caught} of {len(results)} broken builds were caught")
    return 0 if caught == len(results) else 1


if __name__ == "__main__":
    sys.exit(main())

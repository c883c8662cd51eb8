#!/usr/bin/env python3
"""Shows that `ripplemesh faults` or the outside check catches a system that breaks a promise.

It needs root, and scripts/build first.

Each flaw below is put into a scratch copy of the sources, and `ripplemap` is built from it. The real checker
then runs that build, and must fail with the right breach. Exits 0 only if it catches them all.

No run lasts a day, so `short-day` is a build that removes an edge after a minute's silence. It has no flaw:
it must keep every promise, and remove the call that vanishes.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
ONE_OUTSIDE_CHECK = threading.Lock()  # two would pin their traffic to the same CPUs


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
    drill: str  # the fault that this flaw needs, if the random ones may not do
    option: str  # one more for the checker
    seconds: int  # if it needs a long run
    outside: str  # a pattern for the faults of the outside check, if that is to catch it


def flaw(
    promise: str,
    breach: str,
    *edits: tuple[str, str, str],
    drill: str = "",
    option: str = "",
    seconds: int = 0,
    outside: str = "",
) -> Flaw:
    return Flaw(promise, breach, tuple(Edit(*edit) for edit in edits), drill, option, seconds, outside)


DISPATCHER = "src/roles/controller/leader/dispatcher.cc"
TRIAL = "src/engine/budget/trial.h"
NO_CAP_ON_CHANCE = (TRIAL, "return odds < kTrialMaxOdds ?", "return odds == 0 ?")
INJECTOR = "src/roles/agent/kernel/bpf/injector.h"
LEDGER = "src/engine/mapper/claims/ledger.cc"
LIMITS = "src/roles/controller/leader/plan_limits.cc"
WITNESSES = "src/roles/controller/leader/witnesses.cc"
SHORT_DAY = (
    ("src/engine/mapper/seen/host_traffic.h", "ToRemove = kDay + 8 * kMinute", "ToRemove = 80 * kSecond"),
    ("src/engine/mapper/mapper.cc", "kReviewPeriod = 2 * kMinute", "kReviewPeriod = 5 * kSecond"),
)
HEALTH = "src/engine/health/health_book.cc"
NO_SYNC = ("src/roles/collector/store/disk.cc", "fdatasync(file_.get())", "0")
UPGRADE_FLAW = "old-exports-lost"

FLAWS = {
    "short-day": flaw("", "", *SHORT_DAY, option="--removal-seconds=60", seconds=420),
    "no-budget": flaw(
        "budget",
        r"[1-9]\d* holds over 2%",
        (TRIAL, "!AccountCovers(account, now, moment->rule.budget_ppm, moment->cost)", "0"),
        (TRIAL, "!CreditCovers(*credit, moment->cost.requests)", "0"),
        NO_CAP_ON_CHANCE,
    ),
    "free-datagrams": flaw(
        "budget",
        r"(names|counters) on .* of the requests in its log held",
        (INJECTOR, "? visit->cost :", "? visit->udp ? (struct Load){9, 9, 999, size_class} : visit->cost :"),
        NO_CAP_ON_CHANCE,
        (INJECTOR, "return share != 0 &&", "return share != 0 ||"),
    ),
    "aiming": flaw(
        "budget",
        "aimed at",
        (TRIAL, "!CreditCovers(*credit, ", "!CreditCovers(moment->kind == kTrialOnReply ? 0 : *credit, "),
        NO_CAP_ON_CHANCE,
        (TRIAL, "credit < kCreditPerHold;", "credit > kMaxCredit;"),
    ),
    "exempt-callers-held": flaw(
        "budget",
        "became exempt",
        (LIMITS, "spared_(ExemptHosts(catalog, policy))", "spared_(ExemptHosts(catalog, {}))"),
    ),
    "long-holds": flaw(
        "budget",
        "held a request for",
        (
            "src/roles/agent/kernel/delay_line.cc",
            ": HoldOfLane(lane))",
            ": 6000)",
        ),
        ("src/engine/budget/connection.h", "kHoldLimitUs = 5000", "kHoldLimitUs = 11000"),
        ("src/roles/agent/kernel/bpf/shared.h", "kOverdueUs = 500", "kOverdueUs = 9000"),
    ),
    "forgotten-holds": flaw(
        "budget",
        "after it forgot its budgets",
        ("src/roles/agent/kernel/datapath.cc", "MonotonicNow() + kBudgetMemoryUs;", "MonotonicNow();"),
        drill="forgotten-budgets",
    ),
    "two-holders": flaw(
        "budget",
        r"held a call to \S+ (again|only \d+ ms after the last holder)",
        (LIMITS, "allowed == 0 || !is_holder)", "allowed == 0 || (false && !is_holder))"),
        ("src/engine/mapper/plans/planner.cc", ".agentless()", ".agentless() && false"),
        option="--no-agent=app-north",
    ),
    "no-limits": flaw("budget", "after its budget became", (LIMITS, "BudgetOf(policy, ", "BudgetOf({}, ")),
    "long-lease": flaw(
        "failed injector",
        "after a (KILL|FREEZE)",
        ("src/roles/agent/kernel/datapath.cc", "MonotonicNow() + kLease)", "MonotonicNow() + 20 * kLease)"),
        drill="frozen-agents",
    ),
    "stranded-packets": flaw(
        "budget",
        r"held a (request|reply) for \d{6} us",  # until TCP sends it again
        (
            "src/roles/agent/kernel/bpf/agent.bpf.c",
            "return IsFromLine(skb) || ",
            "return (IsFromLine(skb) && bpf_get_prandom_u32() % 50) || ",
        ),
    ),
    "stranded-datagrams": flaw(
        "failed injector",
        "never released",
        (
            "src/roles/agent/kernel/bpf/agent.bpf.c",
            "return IsFromLine(skb) || ",
            "uint8_t protocol = 0; bpf_skb_load_bytes(skb, 23, &protocol, 1);"  # of IPv4, in a frame
            "return (IsFromLine(skb) && protocol != IPPROTO_UDP) || ",
        ),
    ),
    "no-pause": flaw(
        "failed injector",
        "after a PAUSE",
        (LIMITS, "push_back(policy.paused() || ", "push_back("),
        ("src/roles/controller/leader/site_relay.cc", "= limits.paused || !catalog", "= !catalog"),
        drill="pause",
    ),
    "blind-detectors": flaw(
        "failed injector",
        "after a PARTIAL_CUT",
        ("src/roles/detector/site_watch.cc", "AreEnough(all) ?", "AreEnough(all) || true ?"),
        drill="blind-detectors",
    ),
    "unread-site": flaw(
        "failed injector",
        "none had taken over",
        (DISPATCHER, "unfit[site].push_back(names.size());", "unfit[site].clear();"),
        (DISPATCHER, "if (hosts_[id].detector == name && ", "if (hosts_[id].detector.empty() && "),
        drill="blind-site",
    ),
    "long-plans": flaw(
        "failed injector",
        "after a POWER_LOSS",
        ("src/roles/controller/leader/plan_board.cc", "asked_at + kFreshness", "asked_at + 10 * kFreshness"),
        drill="no-controllers",
    ),
    "no-sync": flaw(
        "durability",
        "is missing|has 0 copies",
        NO_SYNC,
        drill="no-collectors",
    ),
    "no-restoring": flaw(
        "durability",
        "is missing|copies in the end",
        ("src/roles/collector/server/restorer.cc", "holders.size() < need.copies", "false"),
        drill="lost-machine",
    ),
    "copies-by-disk": flaw(
        "durability",
        "is missing|copies in the end",
        (
            "src/roles/collector/server/machines.cc",
            "  numbers_ = NumberMachines(places);",
            "  for (size_t i = 0; i < places.size(); ++i) places[i] = {.machine = std::to_string(i)};"
            "  numbers_ = NumberMachines(places);",
        ),
        drill="lost-machine",
    ),
    "blind-heartbeats": flaw(
        "failed injector",
        "after a PARTIAL_CUT",
        (
            "src/roles/collector/server/forwarder.cc",
            "kConfirmationLife = 100 * kMillisecond",
            "kConfirmationLife = kHour",
        ),
        drill="split-collectors",
    ),
    "wrong-statistic": flaw(
        "evidence",
        "but its evidence gives",
        ("src/engine/stats/bets.cc", "(sum / static_cast<double>(logs.size()))", "(sum)"),
    ),
    "no-threshold": flaw(
        "evidence",
        "it is below the threshold",
        (LEDGER, "statistic >= lowest_threshold", "statistic >= -lowest_threshold"),
        (LEDGER, "if (statistic < Threshold(KindOf(key), claims)) continue;", ""),
    ),
    "false-claims": flaw(
        "evidence",
        "it is false",
        (LEDGER, "Confirm(WithKind(key, ClaimKind::kReaches)", "Confirm(WithKind(key, ClaimKind::kPrecedes)"),
    ),
    "borrowed-waits": flaw(
        "evidence",
        r" waits .*its test is of something else",
        (
            LEDGER,
            "  // A caller reaches its callee.",
            "  claims.Confirm(WithKind(key, ClaimKind::kWaits), record);",
        ),
    ),
    "hasty-removal": flaw(
        "evidence",
        "before there was a day of complete records",
        ("src/engine/mapper/claims/review.cc", "now - last_seen < kSilenceToRemove", "false"),
        ("src/engine/mapper/claims/review.cc", "sighting.complete && sighting.last_seen == 0", "true"),
        ("src/engine/mapper/mapper.cc", "kReviewPeriod = 2 * kMinute", "kReviewPeriod = 5 * kSecond"),
    ),
    "gaps-count-as-silence": flaw(
        "evidence",
        "legacy .*before there was a day of complete records",
        *SHORT_DAY,
        ("src/engine/mapper/claims/review.cc", "sighting.complete && sighting.last_seen == 0", "true"),
        drill=",".join(3 * ["blind-site"] + 7 * ["forgotten-budgets"]),  # time for a proof, and then gaps
        option="--removal-seconds=60",
        seconds=230,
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
    "forgetful-shards": flaw(
        "versions",
        "without a newer test",
        (
            "src/roles/controller/shard/shard.cc",
            "if (!states.empty()) mapper_",
            "if (states.size() > 99) mapper_",
        ),
        drill="no-controllers",
    ),
    "forgotten-settings": flaw(
        "versions",
        "but the last change was|of the settings after",
        (
            "src/roles/controller/server/recovered_settings.cc",
            "  bool whole = true;",
            "  bool whole = true; stored.mutable_settings()->clear_policy();",
        ),
    ),
    "eager-restore": flaw(
        "versions",
        "has lost version|was not lost",
        ("src/roles/controller/server/restore.cc", "= KeepsOwnMap(", "= false && KeepsOwnMap("),
    ),
    "starts-again": flaw(
        "versions",
        "gave version",
        ("src/roles/controller/leader/leader.cc", "CheckNeverLed(parts_.sites);", ""),
        (WITNESSES, "  return known;", "  return Precedent();"),
    ),
    "lossy-spans-tested": flaw(
        "no partial data",
        "only incomplete spans hold",
        (
            "src/clients/collector/listing.cc",
            "sealed_batches > 0 && !lossy && ",
            "sealed_batches > 0 && ",
        ),
    ),
    "gaps-hidden": flaw(
        "no partial data",
        "is sealed whole, but lacks [1-9]",
        ("src/roles/agent/recorder.cc", ".seal.gap = true;", ".seal.gap = false;"),
        drill="forgotten-budgets",
    ),
    "requests-lost": flaw(
        "no partial data",
        "requests, where the wire had",
        (
            "src/roles/agent/recorder.cc",
            "  if (spool_full_ || !open.channels",
            "  if (at % 10 == 0) return;\n  if (spool_full_ || !open.channels",
        ),
    ),
    "silent-status": flaw(
        "no partial data",
        "the status did not show",
        ("src/roles/controller/leader/site_health.cc", "problem.set_reason(reason);", ""),
        drill="split-collectors",
    ),
    "unreachable-leader-stays": flaw(
        "recovery",
        "no status showed all sites running",
        ("src/roles/controller/leader/leader.cc", "stood_still_for_ > kLongestStandstill", "false"),
        drill="unreachable-leader",
    ),
    "slow-to-miss-detectors": flaw(
        "B4 B10",
        "5 s allowed",
        (
            "src/roles/controller/leader/dispatcher.h",
            "kLongestSilence = 3 * kSecond",
            "kLongestSilence = 7 * kSecond",
        ),
        ("src/roles/controller/leader/leader.cc", "if (ready_ && !rounds_->", "if (false && !rounds_->"),
        outside="all_detectors_killed",
    ),
    "unsynced-records": flaw("B5 R1 R10", "missing|refused", NO_SYNC, outside="power_cut_everywhere"),
    "batches-forgotten": flaw(
        "R1",
        "are gone from",
        (
            "src/roles/collector/store/segment.cc",
            "span) == id_) index_.Add(",
            'span) == id_ && batch.header.piece.host != "east2") index_.Add(',
        ),
        outside="power_cut_everywhere",
    ),
    "one-export-deleted": flaw(
        "X1",
        "no fault takes part of a message",
        (
            "src/formats/netflow/ingest/exporter.cc",
            "  new_flows_ += flows.size();",
            "  if (message.number == 50 && !flows.empty()) flows.pop_back();  new_flows_ += flows.size();",
        ),
        outside="false_rate_changed",
    ),
    "holds-run-ahead": flaw(
        "A4",
        "beyond 1 in 50",
        (TRIAL, " || !CreditCovers(*credit, moment->cost.requests)", ""),
        outside="false_rate_changed",
    ),
    "outages-uncounted": flaw(
        "X1",
        "did not count",
        ("src/formats/netflow/ingest/exporter.cc", "Sequence::MissingSince(earlier->second, message)", "0"),
        outside="collector_frozen_and_another_killed",
    ),
    "ended-runs-unjudged": flaw(
        "X1",
        "did not count",
        ("src/roles/collector/exports/ended_runs.cc", "  parts_.finish(id, run.last);", ""),
        outside="collectors_emptied_in_turn",
    ),
    UPGRADE_FLAW: flaw(
        "X1",
        "did not count",
        ("src/roles/collector/exports/upgrade/old_exports.cc", "ScanV3(file, position, log);", "continue;"),
        option="--upgrade-from={older}",
        outside="false_rate_changed",
    ),
    "unproved-steps": flaw(
        "B6",
        "'depends'. is not borne out",
        ("src/engine/depends/steps.cc", "(chain.Weakest().statistic <", "(chain.steps[0].statistic <"),
        ("src/engine/depends/steps.cc", "step.Stored()).set_threshold(threshold)", "step.Stored())"),
        outside="agent",
    ),
    "unseen-time-is-idle": flaw(
        "M1",
        "requests_per_s is",
        (HEALTH, "if (silent.empty()) out.mutable_now();", "out.mutable_now();"),
        outside="agent",
    ),
    "old-health-is-now": flaw(
        "M1",
        "now: requests_per_s is",
        (HEALTH, "kLongestSilence = kHealthPeriod + kMinute", "kLongestSilence = kHour"),
        outside="site_lost_for_good",
    ),
    "refusals-unseen": flaw(
        "M1",
        "refusals_per_s is 0.00",
        ("src/formats/records/refusals.h", "return flow.refused && !(", "return false && !("),
        outside="false_rate_changed",
    ),
}


def require_up_to_date(names: list[str]) -> None:
    stale = [
        f"{name}: {edit.file} no longer has {edit.old!r}"
        for name in names
        for edit in FLAWS[name].edits
        if not (ROOT / edit.file).exists() or edit.old not in (ROOT / edit.file).read_text()
    ]
    if stale:
        sys.exit("\n".join(["Bring these flaws up to date:", *stale]))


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
        (sources / edit.file).write_text(text.replace(edit.old, edit.new))
    ninja = ["ninja", "-Cbuild", "ripplemap"]
    done = subprocess.run(ninja, cwd=sources, check=False, capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(done.stdout)
    shutil.copytree(sources.parent / "bin", programs)
    shutil.copy(sources / "build/bin/ripplemap", programs)
    for path, text in originals.items():
        path.write_text(text)


def command_for(broken: Flaw, folder: Path, given: argparse.Namespace) -> list[str]:
    options = [f"--seed={given.seed}", f"--out={folder}/out"]
    if broken.option:
        options.append(broken.option.format(older=given.upgrade_from))
    if broken.outside:
        options += ["--scale=0.1", f"--only={broken.outside}"]
        return [f"{ROOT}/tests/outside/check.py", f"{folder}/bin", *options]
    if broken.drill:
        options.append(f"--drills={broken.drill}")
    return [f"{folder}/bin/ripplemesh", "faults", f"--seconds={broken.seconds or given.seconds}", *options]


def is_caught(name: str, folder: Path, given: argparse.Namespace) -> bool:
    with ExitStack() as locks:
        if FLAWS[name].outside:
            locks.enter_context(ONE_OUTSIDE_CHECK)
        command = command_for(FLAWS[name], folder, given)
        done = subprocess.run(command, check=False, capture_output=True, text=True)
    shutil.rmtree(folder)
    if not FLAWS[name].promise:
        kept = done.returncode in (0, 3) and "removals: " in done.stdout
        print(f"{'passed' if kept else 'FAILED'} {name}\n{done.stdout}{done.stderr}", flush=True)
        return kept
    heading = 'BREACH of "' if FLAWS[name].outside else "BROKEN "
    section = re.search(rf"^{heading}{FLAWS[name].promise}.*\n((?: .*\n)+)", done.stdout, re.MULTILINE)
    breach = section and re.search(rf".*(?:{FLAWS[name].breach}).*", section[1])
    if done.returncode != 0 and breach:
        print(f"caught {name:<22}{breach[0].strip()}", flush=True)
        return True
    print(f"MISSED {name}, with exit code {done.returncode}\n{done.stdout}{done.stderr}", flush=True)
    return False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("flaws", nargs="*", metavar="FLAW", help=f"by default all: {', '.join(FLAWS)}")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4, help="labs at once")
    parser.add_argument("--upgrade-from", type=Path, help="the folder of 0.4.0's ripplemap, for one flaw")
    parser.add_argument("--dry-run", action="store_true", help="only check that each flaw fits the sources")
    options = parser.parse_args()
    if unknown := set(options.flaws) - set(FLAWS):
        parser.error(f"no such flaw: {', '.join(unknown)}")
    names = options.flaws or list(FLAWS)
    if not options.upgrade_from and UPGRADE_FLAW in names:
        print(f"skipping {UPGRADE_FLAW}, which needs --upgrade-from")
        names.remove(UPGRADE_FLAW)
    require_up_to_date(names)
    if options.dry_run:
        print(f"all {len(names)} flaws fit the sources")
        return 0
    with tempfile.TemporaryDirectory(dir=ROOT / "build") as scratch, ThreadPoolExecutor(options.jobs) as labs:
        shutil.copytree(ROOT / "build/bin", Path(scratch) / "bin")
        sources = Path(scratch) / "sources"
        copy_sources(sources)
        results = []
        for name in names:
            folder = Path(scratch) / name
            build(sources, FLAWS[name], folder / "bin")
            results.append(labs.submit(is_caught, name, folder, options))
        caught = sum(result.result() for result in results)
    print(f"{caught} of {len(results)} builds were judged rightly")
    return 0 if caught == len(results) else 1


if __name__ == "__main__":
    sys.exit(main())

"""Judges that an upgrade keeps what the older release stored, and trusts none of its proofs of waiting."""
import collections
import json

from cluster import SITES
from history import Json, breach, events, figures
from router import AGENTLESS

PROMISE = "O an upgrade keeps everything"
OLDER_FORMAT = 4  # of tests


def is_older(test: Json | None) -> bool:
    """Whether the older release stored this proof of waiting."""
    return bool(test) and test["format"] == OLDER_FORMAT and test["kind"] in ("waits", "depends")


def records(path: str, last_span: int) -> collections.Counter:
    """Exported records may still have been waiting, so they are judged by their numbers."""
    found = collections.Counter()
    for text in open(path):
        if int(text.rpartition('"span":')[2].partition(",")[0]) <= last_span:
            found[text] += '"host":"exporter-' not in text and f'"host":"{AGENTLESS}"' not in text
    return +found


def judge_old_records(t: float, last_span: int) -> None:
    """They are the same just after the upgrade, and at the end, since they are never thinned."""
    for site in SITES:
        before = records(f"before-{site}.jsonl", last_span)
        figures["upgraded_records"] += before.total()
        if not before:
            breach(PROMISE, t, f"the older release showed no records of {site}")
        for name in "after", "flows":
            later = records(f"{name}-{site}.jsonl", last_span)
            for what, odd in ("lacks", before - later), ("has another", later - before):
                if odd:
                    breach(PROMISE, t, f"{name}-{site}.jsonl {what} {odd.total()}, such as {min(odd)}")


def judge_old_proofs(t: float) -> None:
    tests = {e["test"]["experiment"]: e["test"] for e in events["test"]}
    later = (r for r in events["read"] if r["via"] != "old" and r["began"] > t)
    for digest, read in {r["digest"]: r["t"] for r in later}.items():
        for edge in json.load(open(f"maps/{digest}.json"))["edges"]:
            claim = edge if edge["kind"] == "depends" else edge.get("waits")
            if claim and is_older(tests.get(claim["experiment"])):
                figures["older_proofs_of_waiting"] += 1
                if not claim["stale"]:
                    breach(PROMISE, read, f'{claim["experiment"]} of the older release is not stale')


def judge_upgrade() -> None:
    for e in events["kept"]:
        figures["compared_across_releases"] += 1
        if not e["same"]:
            breach(PROMISE, e["t"], f'{e["what"]}: {e["before"]} became {e["after"]}')
    for e in events["upgraded"]:
        judge_old_records(e["t"], e["last_span"])
        judge_old_proofs(e["t"])

"""Upgrades a running cluster by the changelog's steps, and later restores the older release's backup."""
import json
import random
import time
from signal import SIGKILL, SIGTERM

from cluster import SITES, sh
from history import Json
from lab import Lab
from steps import damage, stands, wipe

NEW_NAMES = {"footprints": "instances"}  # as the changelog says


def same(lab: Lab, what: str, before: object, after: object) -> None:
    lab.log("kept", what=what, same=before == after, before=str(before)[:300], after=str(after)[:300])


def settings(lab: Lab) -> Json:
    policy = json.loads(lab.cli("status", "--format", "json").stdout)["policy"]
    del policy["budget_ppm"]["idle"]  # which a client keeps changing
    return filled(policy)


def save_records(lab: Lab, when: str) -> None:
    queries = (f"{lab.all_records(site, '2h')} > {when}-{site}.jsonl 2>/dev/null" for site in SITES)
    sh(" & ".join([*queries, "wait"]))


def filled(fields: Json) -> Json:
    """A later release prints the fields that it adds, though they are empty."""
    return {NEW_NAMES.get(name, name): value for name, value in fields.items() if value and value != "0"}


def contents(lab: Lab, version: int) -> Json:
    found = json.loads(lab.cli("map", "--at", str(version), state=None).stdout or "{}", object_hook=filled)
    return {f: found.get(f) for f in ("edges", "removed", "published", "catalog", "unexplained")}


def same_versions(lab: Lab, when: str, versions: dict[int, Json]) -> None:
    for version, before in versions.items():
        for field, after in contents(lab, version).items():
            same(lab, f"{field} of version {version} after the {when}", before[field], after)


def restart(lab: Lab, name: str, crash: bool, damaged: bool = False) -> None:
    """With `crash`, the older release is killed, and so is the newer one while it converts its files."""
    lab.kill(name, how=SIGKILL if crash else SIGTERM)
    if damaged:
        damage(lab, name)
    for _ in range(3 * crash):
        lab.start(name)
        time.sleep(random.uniform(0.05, 0.6))
        lab.kill(name)
    lab.start(name)
    if lab.is_agent(name):  # no other node needs it, so it is awaited at the end
        return
    deadline = time.time() + 60
    while (why := lab.sick(name)) and time.time() < deadline:
        time.sleep(0.1)
    if why:
        lab.log("unwell", problems={name: why})


def upgrade(lab: Lab, binary: str) -> tuple[Json, dict[int, Json]]:
    """Returns the settings and some of the versions that the older release's backup has."""
    lab.insist("false-rate", "5e-5")
    paused = lab.insist("pause")
    newest, last_span = max(lab.versions), int(time.time() // 5) - 2
    versions = {v: contents(lab, v) for v in range(newest, 0, -5)}
    old_settings = settings(lab)
    save_records(lab, "before")
    lab.insist("backup", "older-backup")
    lab.binary = binary
    unlucky = [random.choice(lab.role(role)) for role in ("collector", "controller")]
    servers = [name for role in ("etcd", "collector", "controller", "detector") for name in lab.role(role)]
    for i, name in enumerate(servers):
        restart(lab, name, crash=i % 2 == 1, damaged=name in unlucky)
    lab.command_line = binary
    for i, host in enumerate(lab.hosts):
        began = time.time()
        restart(lab, host, crash=i % 2 == 1)
        lab.log("quiet", hosts=[host], began=began, grace=0, port=None)
    if problems := lab.settle()[1]:
        lab.log("unwell", problems=problems)
    same(lab, "the settings after the upgrade", old_settings, settings(lab))
    same_versions(lab, "upgrade", versions)
    save_records(lab, "after")
    stands(lab, paused, paused=True)
    lab.log("upgraded", began=paused, last_span=last_span)
    lab.insist("resume")
    return old_settings, versions


def restore(lab: Lab, old_settings: Json, versions: dict[int, Json]) -> None:
    """Starts the stopped servers on empty disks, and gives them the older release's backup."""
    servers = [n for n in lab.nodes if not lab.is_agent(n)]
    wipe(lab, *servers)
    lab.start(*servers)
    lab.insist("restore", "older-backup")
    lab.insist("verify")
    same(lab, "the settings after the restore", old_settings, settings(lab))
    same_versions(lab, "restore", versions)
    old, new = (
        {(e["from"], e["to"], e["kind"]) for e in found["edges"]}
        for found in (versions[max(versions)], json.loads(lab.cli("map").stdout))
    )
    same(lab, "the edges after the restore", old, old & new)
    lab.kill(*servers)

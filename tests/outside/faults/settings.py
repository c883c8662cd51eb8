"""Changes that an operator makes, and the faults that they must outlast."""
import random
import time
from signal import SIGTERM
from time import sleep

import yaml

from cluster import SITES
from faults.registry import fault
from joining import NEWCOMERS, begin_join, finish_join
from lab import Lab
from steps import empty_etcd, followers, machine, quiet, recover, wipe


@fault
def pause_while_leader_is_cut_from_etcd(lab: Lab) -> None:
    leader, other = lab.leader, followers(lab)[0]
    lab.cut([leader], followers(lab))
    lab.insist("pause", view=other)
    quiet(lab, list(lab.hosts), 2, 6)
    lab.heal()
    lab.insist("resume")


@fault
def exemption_then_leader_and_agent_killed(lab: Lab) -> None:
    lab.insist("budget", "front-east", "exempt")
    leader = lab.leader
    lab.kill(leader, "east1")
    lab.start("east1")
    quiet(lab, ["east1"], 2, 8, port=8001)
    lab.start(leader)
    lab.insist("budget", "front-east", "full")


@fault
def false_rate_changed(lab: Lab) -> None:
    lab.cli("false-rate", "1e-12")
    sleep(5)
    lab.cli("false-rate", "1e-4")


@fault
def services_retired_and_renamed(lab: Lab) -> None:
    with lab.operating:
        before = lab.catalog["services"]
        lab.catalog["services"] = [
            s | {"name": "renamed-mid-east"} if s["name"] == "mid-east" else s
            for s in before
            if s["name"] != "side-east"
        ]
    sleep(25)
    for question in ("blast-radius db", "why mid-east db", "export --format dot", "verify", "status"):
        lab.log("note", question=question, answer=(r := lab.cli(*question.split())).stdout + r.stderr)
    with lab.operating:
        lab.catalog["services"] = before


@fault
def pause_then_power_cut_and_one_empty_disk(lab: Lab) -> None:
    lost, nodes = machine(lab.leader), lab.role("controller") + lab.role("etcd")
    began = lab.insist("pause")
    lab.kill(*nodes)
    lab.reboot(*nodes)
    wipe(lab, *lost)
    lab.start(*nodes)
    recover(lab, began, paused=True)
    lab.insist("resume")


@fault
def hosts_join_as_the_leader_dies_then_etcd_emptied(lab: Lab) -> None:
    if NEWCOMERS.keys() & lab.nodes.keys():  # in an earlier round
        return
    first, second = NEWCOMERS.values()
    for (host, address), site in zip(NEWCOMERS.items(), SITES):
        lab.add_machine(address)
        lab.nodes = lab.nodes | {host: {"role": "agent", "site": site, "address": address, "port": 7399}}
    for address, mode, *rest in (
        (second, "serve", 0, "8021="),
        (first, "serve", int(lab.epoch * 1e6), f"8020={second}:8021:1:1:1000000:n:1"),
        (second, "load", first, 8020, 10, 10, 1, "n", 1),
    ):
        lab.traffic.append(lab.spawn(address, ["./traffic", mode, "/dev/null", *rest], "logs/traffic.log"))
    for host in NEWCOMERS:
        begin_join(lab, host)
    sleep(random.uniform(0, 0.1))
    lab.kill(*(dead := machine(lab.leader)))
    for host in NEWCOMERS:
        finish_join(lab, host)
    lab.start(*dead)
    empty_etcd(lab, dead[0])


@fault
def pause_then_etcd_emptied(lab: Lab) -> None:
    members, began = lab.role("etcd"), lab.insist("pause")
    lab.kill(*members)
    wipe(lab, *members)
    lab.start(*members)
    recover(lab, began, paused=True)
    lab.insist("resume")


@fault
def pause_unheard_by_collectors_then_etcd_and_its_controller_emptied(lab: Lab) -> None:
    asked = random.choice(lab.role("controller"))
    lab.cut(lab.role("controller"), lab.role("collector"))
    began = lab.insist("pause", view=asked)
    empty_etcd(lab, asked)
    lab.heal()
    recover(lab, began, paused=True)
    lab.insist("resume")


@fault
def pause_without_etcd(lab: Lab) -> None:
    members = lab.role("etcd")
    lab.kill(*members)
    wipe(lab, *members)
    began = lab.insist("pause")
    lab.start(*members)
    recover(lab, began, paused=True)
    lab.insist("resume")


@fault
def exemption_then_etcd_and_its_controller_emptied(lab: Lab) -> None:
    asked = random.choice(lab.role("controller"))
    began = lab.insist("budget", "front-east", "exempt", view=asked)
    empty_etcd(lab, asked)
    sleep(5)
    recover(lab, began, exempt="front-east")
    lab.insist("budget", "front-east", "full")


@fault
def pause_at_a_lone_controller_whose_disk_is_then_lost(lab: Lab) -> None:
    """With one copy the command should fail. If it is confirmed all the same, it must stand."""
    alone, others = lab.leader, followers(lab)
    lab.cut([alone], others + lab.role("collector"))
    confirmed, began = lab.cli("pause", view=alone).returncode == 0, time.time()
    lab.log("note", question="pause with one copy", answer=confirmed)
    lab.kill(*machine(alone))
    wipe(lab, *machine(alone))
    lab.heal()
    lab.start(*machine(alone))
    recover(lab, began, paused=confirmed)
    lab.insist("resume")


@fault
def number_of_shards_changed(lab: Lab) -> None:
    shards = random.choice([1, 2, 4, 7])
    for c in sorted(lab.role("controller"), key=lambda c: c == lab.leader):
        config = yaml.safe_load(open(path := f"cl/nodes/{c}/config.yaml"))
        config["controller"]["shards"] = shards
        yaml.safe_dump(config, open(path, "w"))
        lab.kill(c, how=SIGTERM)
        lab.start(c)
        sleep(1.5)
    sleep(random.uniform(1, 2.5))
    leader = lab.leader
    lab.kill(leader)
    lab.start(leader)

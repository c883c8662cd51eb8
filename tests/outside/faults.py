"""Each fault is a function of the lab that inflicts it and undoes it.

Those named x_ go beyond the promises, or take long, and run only by name.
"""
import os
import random
import time
from collections.abc import Callable
from signal import SIGCONT, SIGSTOP, SIGTERM
from time import sleep

import yaml

from cluster import SITES, sh
from joining import NEWCOMERS, begin_join, finish_join
from lab import Lab
from steps import (
    damage, empty_etcd, files, fill, followers, machine, mid_publish, quiet, recover, roll_back, snapshot,
    storm, unfill, wipe,
)

BUSY = ["east1", "east2", "east3", "west1"]
FAULTS = {}


def fault(f: Callable[[Lab], None]) -> None:
    FAULTS[f.__name__] = f


@fault
def agents_killed(lab: Lab) -> None:
    lab.kill(*BUSY)
    quiet(lab, BUSY, 0.05, 4)
    lab.start(*BUSY)


@fault
def agents_frozen_while_holding(lab: Lab) -> None:
    for _ in range(15):
        sleep(random.uniform(0.2, 0.6))
        lab.signal(SIGSTOP, *BUSY)
        quiet(lab, BUSY, 0.05, random.uniform(0.2, 0.5))
        lab.signal(SIGCONT, *BUSY)


@fault
def agent_crash_loop(lab: Lab) -> None:
    for _ in range(14):
        sleep(random.choice([0.05, 0.15, 0.3, 0.5, 2, 2.5]))
        lab.kill(*BUSY)
        quiet(lab, BUSY, 0.05, 0.2)
        lab.start(*BUSY)


@fault
def agents_stopped_and_run_folder_emptied(lab: Lab) -> None:
    lab.kill(*BUSY, how=SIGTERM)
    sh("find /run/ripplemap -type f -size +0 -delete")
    began = time.time()
    lab.start(*BUSY)
    sleep(10)
    lab.kill(*BUSY[:2])
    lab.kill(*BUSY[2:], how=SIGTERM)
    lab.start(*BUSY)
    sleep(49)  # a restart must not cut the minute short
    lab.log("quiet", hosts=BUSY, began=began, grace=0, port=None)


@fault
def agents_deaf_to_collectors(lab: Lab) -> None:
    lab.cut(lab.role("collector"), BUSY, both=False)
    quiet(lab, BUSY, 2, 6)
    lab.heal()


@fault
def collectors_emptied_in_turn(lab: Lab) -> None:
    for n in lab.role("collector", "east") + lab.role("collector", "north"):
        lab.kill(n)
        wipe(lab, n)
        sleep(0.5)
        lab.start(n)
        sleep(2)
        if problems := lab.settle()[1]:  # no promise covers the loss of a second disk before then
            raise TimeoutError(f"the cluster did not recover from the loss of {n}'s disk: {problems}")


@fault
def collector_old_disk_beside_partial_cut(lab: Lab) -> None:
    a, b, c = random.sample(lab.role("collector", "north"), 3)
    snapshot(lab, c)
    lab.cut([a], [b])
    sleep(6)
    lab.kill(c)
    roll_back(lab, c)
    lab.start(c)
    sleep(4)
    lab.heal()


@fault
def collector_full_then_another_emptied(lab: Lab) -> None:
    a, b, _ = random.sample(lab.role("collector", "north"), 3)
    fill(lab, a)
    sleep(4)
    lab.kill(b)
    wipe(lab, b)
    quiet(lab, lab.role("agent", "north"), 2, 5)
    lab.start(b)
    sleep(3)
    unfill(lab, a)


@fault
def two_collectors_full(lab: Lab) -> None:
    two = random.sample(lab.role("collector", "east"), 2)
    fill(lab, *two)
    quiet(lab, lab.role("agent", "east"), 2, 8)
    unfill(lab, *two)


@fault
def collector_frozen_and_another_killed(lab: Lab) -> None:
    a, b, _ = random.sample(lab.role("collector", "east"), 3)
    lab.signal(SIGSTOP, a)
    lab.kill(b)
    quiet(lab, lab.role("agent", "east"), 2, 8)
    lab.start(b)
    lab.signal(SIGCONT, a)


@fault
def collectors_cut_from_each_other(lab: Lab) -> None:
    east = lab.role("collector", "east")
    lab.cut(east, east)
    quiet(lab, lab.role("agent", "east"), 2, 8)
    lab.heal()


@fault
def collector_cannot_dial_peers(lab: Lab) -> None:
    east = lab.role("collector", "east")
    lab.cut([random.choice(east)], east, both=False, match="tcp dport 7420")
    sleep(8)
    lab.heal()


@fault
def leader_machine_killed_mid_publish_old_disk(lab: Lab) -> None:
    old = lab.leader
    snapshot(lab, *machine(old))
    sleep(4)
    mid_publish(lab)
    lab.kill(*machine(old))
    roll_back(lab, *machine(old))
    sleep(6)
    lab.start(*machine(old))


@fault
def leader_killed_mid_publish_repeatedly(lab: Lab) -> None:
    for _ in range(4):
        leader = mid_publish(lab)
        sleep(random.uniform(0, 0.004))
        lab.kill(leader)
        sleep(0.5)
        lab.start(leader)
        sleep(5)


@fault
def leader_frozen_mid_publish(lab: Lab) -> None:
    for _ in range(2):
        leader = mid_publish(lab)
        lab.signal(SIGSTOP, leader)
        sleep(6)
        lab.signal(SIGCONT, leader)
        sleep(2)


@fault
def leader_machine_emptied_while_follower_is_cut(lab: Lab) -> None:
    leader, (behind, other) = lab.leader, random.sample(followers(lab), 2)
    lab.cut([behind], [leader, other])
    sleep(6)
    mid_publish(lab)
    lab.kill(*machine(leader))
    wipe(lab, *machine(leader))
    lab.heal()
    lab.cut([other], [leader, behind])
    lab.start(*machine(leader))
    sleep(7)
    lab.heal()


@fault
def leader_cut_from_one_follower(lab: Lab) -> None:
    lab.cut([lab.leader], [random.choice(followers(lab))])
    sleep(10)
    lab.heal()


@fault
def leader_hears_but_is_not_heard(lab: Lab) -> None:
    lab.cut([lab.leader], followers(lab), both=False)
    sleep(9)
    lab.heal()


@fault
def leader_cannot_dial_controllers(lab: Lab) -> None:
    lab.cut([lab.leader], followers(lab), both=False, match="tcp dport 7440")
    sleep(10)
    lab.heal()


@fault
def leader_cut_from_one_sites_collectors(lab: Lab) -> None:
    lab.cut([lab.leader], lab.role("collector", "east"))
    quiet(lab, lab.role("agent", "east"), 2, 7)
    lab.heal()


@fault
def etcd_without_quorum(lab: Lab) -> None:
    a, b = random.sample(lab.role("etcd"), 2)
    lab.kill(a)
    lab.signal(SIGSTOP, b)
    quiet(lab, list(lab.hosts), 2, 7)
    lab.signal(SIGCONT, b)
    lab.start(a)


@fault
def leader_machine_full(lab: Lab) -> None:
    full = machine(lab.leader)
    fill(lab, *full)
    sleep(8)
    unfill(lab, *full)


@fault
def two_controllers_full(lab: Lab) -> None:
    full = followers(lab)
    fill(lab, *full)
    sleep(8)
    unfill(lab, *full)


@fault
def site_cut_off(lab: Lab) -> None:
    site = lab.nodes[lab.leader]["site"]
    inside = [n for n, v in lab.nodes.items() if v["site"] == site and v["role"] != "agent"]
    lab.cut(inside, [n for n, v in lab.nodes.items() if v["site"] != site and v["role"] != "agent"])
    quiet(lab, lab.role("agent", site), 2, 10)
    lab.heal()


@fault
def all_detectors_killed(lab: Lab) -> None:
    lab.kill(*lab.role("detector"))
    quiet(lab, list(lab.hosts), 5, 11)
    lab.start(*lab.role("detector"))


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
def all_etcd_disks_lost_and_old_backup_restored(lab: Lab) -> None:
    lab.kill(*lab.role("etcd"))
    wipe(lab, *lab.role("etcd"))
    quiet(lab, list(lab.hosts), 2, 4)
    lab.start(*lab.role("etcd"))
    lab.settle()
    lab.log(
        "note",
        question="restore --replace",
        answer=(r := lab.cli("restore", "backup", "--replace")).stdout + r.stderr,
    )


@fault
def agents_frozen_across_spans(lab: Lab) -> None:
    lab.signal(SIGSTOP, *BUSY)
    quiet(lab, BUSY, 0.05, 11)
    lab.signal(SIGCONT, *BUSY)


@fault
def power_cut_everywhere(lab: Lab) -> None:
    nodes = [n for n in lab.nodes if not lab.is_agent(n)]
    mid_publish(lab)
    lab.kill(*nodes)
    quiet(lab, list(lab.hosts), 2, 4)
    lab.reboot(*nodes)
    for n in random.sample(nodes, len(nodes)):
        lab.start(n)
        sleep(random.uniform(0, 0.3))


@fault
def power_cut_of_controllers_and_one_old_disk(lab: Lab) -> None:
    old, nodes = machine(random.choice(lab.role("controller"))), lab.role("controller") + lab.role("etcd")
    snapshot(lab, *old)
    sleep(4)
    mid_publish(lab)
    lab.kill(*nodes)
    quiet(lab, list(lab.hosts), 2, 3)
    lab.reboot(*nodes)
    roll_back(lab, *old)
    for n in random.sample(nodes, len(nodes)):
        lab.start(n)
        sleep(random.uniform(0, 1))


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


@fault
def followers_killed_and_frozen_in_turn(lab: Lab) -> None:
    for c in followers(lab) * 2:
        mid_publish(lab)
        if random.random() < 0.5:
            lab.kill(c)
            sleep(1)
            lab.start(c)
        else:
            lab.signal(SIGSTOP, c)
            sleep(3)
            lab.signal(SIGCONT, c)
        sleep(1.5)


@fault
def collector_dead_until_restored_then_another_emptied(lab: Lab) -> None:
    a, b, _ = random.sample(lab.role("collector", "west"), 3)
    lab.kill(a)
    wipe(lab, a)
    sleep(36)
    lab.kill(b)
    wipe(lab, b)
    lab.reboot(a, b)
    lab.start(a, b)


@fault
def bytes_damaged_on_a_collector_and_a_controller(lab: Lab) -> None:
    two = [random.choice(lab.role(r)) for r in ("collector", "controller")]
    lab.kill(*two)
    damage(lab, *two)
    lab.start(*two)
    sleep(3)
    lab.cli("flows", "query", "--from", "2h", "--host", "nobody")


@fault
def waiting_exports_cut_short_or_removed(lab: Lab) -> None:
    one_in_each = [random.choice(lab.role("collector", site)) for site in SITES]
    lab.kill(*one_in_each)
    for n, share in zip(one_in_each, (0, 0.5, 0.99)):
        for f in files(lab, n, "exporters/waiting/*")[-1:]:
            os.truncate(f, int(f.stat().st_size * share)) if share else f.unlink()
            lab.log("damaged", node=n, files=[str(f)])
    lab.sync(*one_in_each)
    lab.start(*one_in_each)
    sleep(4)  # so that their counts are read


@fault
def lossy_network(lab: Lab) -> None:
    nodes = [n for n in lab.nodes if not lab.is_agent(n)]
    lab.cut(nodes, nodes, both=False, match="numgen random mod 100 < 15")
    sleep(12)
    lab.heal()


@fault
def storm_on_controllers(lab: Lab) -> None:
    storm(lab, ["controller"], 20)


@fault
def storm_on_collectors_and_detectors(lab: Lab) -> None:
    storm(lab, ["collector", "detector"], 20)


@fault
def storm_everywhere(lab: Lab) -> None:
    storm(lab, ["controller", "controller", "collector", "detector"], 20)


@fault
def x_leader_changed_without_detectors(lab: Lab) -> None:
    began = time.time()
    lab.kill(*lab.role("detector"))
    sleep(9)
    for _ in range(2):
        leader = lab.leader
        lab.kill(leader)
        lab.start(leader)
        sleep(8)
    lab.log("quiet", hosts=list(lab.hosts), began=began, grace=5, port=None)
    lab.start(*lab.role("detector"))


@fault
def x_large_packets_lost_from_collectors_to_detectors(lab: Lab) -> None:
    lab.cut(lab.role("collector"), lab.role("detector"), both=False, match="ip length > 1400")
    quiet(lab, list(lab.hosts), 10, 45)
    lab.heal()


@fault
def x_late_https_resume(lab: Lab) -> None:
    """A `resume` waits in a frozen controller, whose link then fails. A later `pause` must stand."""
    with lab.operating:
        frozen, other = followers(lab)
        revision, link = lab.https(other, "status")["settings_revision"], lab.connect(frozen)
        link.connect()
        lab.signal(SIGSTOP, frozen)
        link.request(
            "POST", f"/api/v1/resume?revision={revision}", headers={"Authorization": "Bearer " + lab.token}
        )
        sleep(0.3)
        sh(f"nft add rule ip cut o tcp sport {link.sock.getsockname()[1]} drop")
        link.close()
        lab.log("note", question="pause", answer=lab.cli("pause", view=other).stdout)
        sleep(0.5)
        lab.signal(SIGCONT, frozen)
        quiet(lab, list(lab.hosts), 2, 6)
        lab.heal()
        lab.cli("resume")


@fault
def x_detectors_cut_from_collectors(lab: Lab) -> None:
    lab.cut(lab.role("detector"), lab.role("collector"))
    quiet(lab, list(lab.hosts), 5, 45)
    lab.heal()


@fault
def x_two_controllers_full_for_long(lab: Lab) -> None:
    full = followers(lab)
    fill(lab, *full)
    quiet(lab, list(lab.hosts), 10, 30)
    unfill(lab, *full)


@fault
def x_all_controllers_lost_and_restored(lab: Lab) -> None:
    everything = lab.role("etcd") + lab.role("controller")
    lab.kill(*everything)
    wipe(lab, *everything)
    lab.start(*everything)
    lab.settle()
    lab.log("note", question="restore", answer=(r := lab.cli("restore", "backup")).stdout + r.stderr)
    sleep(5)


@fault
def x_collectors_lost_with_controllers(lab: Lab) -> None:
    everything = lab.role("etcd") + lab.role("controller") + lab.role("collector")
    lab.kill(*everything)
    wipe(lab, *everything)
    lab.start(*everything)
    lab.settle()
    sleep(5)


@fault
def x_all_controller_disks_old(lab: Lab) -> None:
    everything = lab.role("etcd") + lab.role("controller")
    snapshot(lab, *everything)
    sleep(10)
    lab.kill(*everything)
    lab.reboot(*everything)
    roll_back(lab, *everything)
    lab.start(*everything)


@fault
def x_collectors_replaced_on_healthz(lab: Lab) -> None:
    for n in lab.role("collector", "north"):
        lab.kill(n)
        wipe(lab, n)
        lab.start(n)
        while lab.sick(n):
            sleep(0.05)


@fault
def x_machine_with_two_collectors_lost(lab: Lab) -> None:
    """Run with --collectors 11,11,12, which `ripplemap init` accepts."""
    for site in SITES:
        both = lab.role("collector", site)[:2]
        lab.kill(*both)
        wipe(lab, *both)
        sleep(2)
        lab.start(*both)
        sleep(1)
        lab.settle()


@fault
def x_exempt_caller_of_a_busy_service(lab: Lab) -> None:
    lab.cli("budget", "quiet", "exempt")
    quiet(lab, ["west0"], 2, 110, port=8006)
    lab.cli("budget", "quiet", "full")


@fault
def x_site_rolling_reboot_of_everything(lab: Lab) -> None:
    """As the runbook says: one machine at a time, waiting for /healthz."""
    for nodes in [
        *map(machine, lab.role("controller")),
        *([n] for n in lab.role("collector") + lab.role("detector")),
    ]:
        began = time.time()
        lab.kill(*nodes, how=SIGTERM)
        lab.reboot(*nodes)
        sleep(1)
        lab.start(*nodes)
        while any(map(lab.sick, nodes)) and time.time() < began + 90:
            sleep(0.1)
        lab.log("step", what="rebooted", nodes=nodes, seconds=time.time() - began)
    for host in lab.hosts:
        lab.kill(host, how=SIGTERM)
        quiet(lab, [host], 0.05, 0.1)
        lab.start(host)
        sleep(1)


@fault
def x_site_all_collectors_restarted(lab: Lab) -> None:
    nodes = lab.role("collector")
    lab.kill(*nodes)
    quiet(lab, list(lab.hosts), 2, 20)
    lab.reboot(*nodes)
    lab.start(*nodes)


@fault
def x_site_cut_off_for_a_minute(lab: Lab) -> None:
    site = "west" if lab.nodes[lab.leader]["site"] == "west" else "north"
    inside = [n for n, v in lab.nodes.items() if v["site"] == site and v["role"] != "agent"]
    lab.cut(inside, [n for n, v in lab.nodes.items() if v["site"] != site and v["role"] != "agent"])
    quiet(lab, lab.role("agent", site), 2, 70)
    lab.heal()


@fault
def x_slow_link_of_the_leaders_site(lab: Lab) -> None:
    lab.links(**{lab.nodes[lab.leader]["site"]: (300, 1)})
    sleep(35)
    lab.links()


@fault
def x_slow_disk_of_the_leaders_machine(lab: Lab) -> None:
    slow = machine(lab.leader)
    lab.slow_disk(1000, *slow)
    sleep(35)
    lab.slow_disk(0, *slow)


@fault
def x_slow_disk_of_a_collector(lab: Lab) -> None:
    slow = lab.role("collector", "east")[0]
    lab.slow_disk(1000, slow)
    sleep(25)
    lab.slow_disk(0, slow)

"""Faults of the controllers and etcd."""
import random
from signal import SIGCONT, SIGSTOP
from time import sleep

from faults.registry import fault
from lab import Lab
from steps import fill, followers, machine, mid_publish, quiet, roll_back, snapshot, unfill, wipe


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

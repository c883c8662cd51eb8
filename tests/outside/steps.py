"""The steps that faults are made of."""
import os
import pathlib
import random
import threading
import time
from signal import SIGCONT, SIGSTOP
from time import sleep
from typing import Any

from cluster import sh
from lab import Lab


def machine(controller: str) -> list[str]:
    return [controller, controller.replace("controller", "etcd")]


def followers(lab: Lab) -> list[str]:
    return [c for c in lab.role("controller") if c != lab.leader]


def wipe(lab: Lab, *names: str) -> None:
    lab.log("wiped", nodes=names)
    sh("find " + " ".join(map(lab.disk, names)) + " -mindepth 1 -delete")
    lab.sync(*names)


def fill(lab: Lab, *names: str) -> None:
    sh(";".join(f"cat /dev/zero > {lab.disk(n)}/filler 2>/dev/null" for n in names) + "; true")


def unfill(lab: Lab, *names: str) -> None:
    sh("rm " + " ".join(f"{lab.disk(n)}/filler" for n in names))
    lab.sync(*names)


def quiet(lab: Lab, hosts: list[str], grace: float, seconds: float, port: int | None = None) -> None:
    """No hold may begin on these hosts from `grace` seconds on."""
    began = time.time()
    sleep(seconds)
    lab.log("quiet", hosts=hosts, began=began, grace=grace, port=port)


def goes_on(lab: Lab, seconds: float, lost: str | None = None) -> None:
    """Every site but the lost one must work meanwhile."""
    began = time.time()
    sleep(seconds)
    lab.log("goes_on", began=began, lost=lost)


def stands(lab: Lab, since: float, paused: bool = False, exempt: str | None = None) -> None:
    """A pause, or this service's exemption, was confirmed at `since`, and must have been in force since."""
    lab.log("stands", began=since, paused=paused, exempt=exempt)
    if paused:
        lab.log("quiet", hosts=list(lab.hosts), began=since, grace=2, port=None)
    if exempt:
        lab.log("quiet", hosts=[lab.services[exempt][0]], began=since, grace=2, port=lab.services[exempt][1])


def recover(lab: Lab, since: float, **settings: Any) -> None:
    if problems := lab.settle()[1]:
        lab.log("unwell", problems=problems)
    sleep(3)
    stands(lab, since, **settings)


def snapshot(lab: Lab, *names: str) -> None:
    lab.signal(SIGSTOP, *names)
    for n in names:
        sh(f"rm -rf disks/{n}; cp -a {lab.disk(n)} disks/{n}")
    lab.signal(SIGCONT, *names)


def roll_back(lab: Lab, *names: str) -> None:
    wipe(lab, *names)
    for n in names:
        sh(f"cp -a disks/{n}/. {lab.disk(n)}")
    lab.sync(*names)


def mid_publish(lab: Lab) -> str:
    """Returns the leader just after it has written a release to its disk."""
    leader, deadline = lab.leader, time.time() + 5

    def changed() -> int:
        return os.stat(f"{lab.disk(leader)}/archive/release").st_mtime_ns

    before = changed()
    while changed() == before and time.time() < deadline:
        sleep(0.0002)
    return leader


def empty_etcd(lab: Lab, *others: str) -> None:
    """Cuts the power of all controllers' machines. etcd's disks, and those of `others`, come back empty."""
    nodes = lab.role("controller") + lab.role("etcd")
    lab.kill(*nodes)
    lab.reboot(*nodes)
    wipe(lab, *lab.role("etcd"), *others)
    lab.start(*nodes)


def files(lab: Lab, name: str, pattern: str = "**/*") -> list[pathlib.Path]:
    return sorted(f for f in pathlib.Path(lab.disk(name)).glob(pattern) if f.is_file() and f.stat().st_size)


def damage(lab: Lab, *names: str) -> None:
    """Overwrites eight bytes in up to 40 files of each of these stopped nodes."""
    for n in names:
        every = files(lab, n)
        chosen = random.sample(every, min(len(every), 40))
        lab.log("damaged", node=n, files=list(map(str, chosen)))
        for f in chosen:
            with open(f, "r+b") as out:
                out.seek(random.randrange(f.stat().st_size))
                out.write(os.urandom(8))
    lab.sync(*names)


def storm(lab: Lab, roles: list[str], seconds: float) -> None:
    """Overlapping kills, freezes and cuts, a pause and a resume. One disk may come back old or empty."""
    machines = [machine(n) if "controller" in n else [n] for role in roles for n in lab.role(role)]
    unlucky, down, end = random.choice(machines), {}, time.time() + seconds
    snapshot(lab, *unlucky)

    def revive(first: str) -> None:
        how, nodes = down.pop(first)
        if how == "frozen":
            return lab.signal(SIGCONT, *nodes)
        if how == "off":
            lab.reboot(*nodes)
        if nodes == unlucky and how == "off":
            random.choice([wipe, roll_back])(lab, *nodes)
        lab.start(*nodes)

    def pause() -> None:
        sleep(random.uniform(0, seconds / 2))
        while time.time() < end:
            if lab.cli("pause", view=random.choice(lab.role("controller"))).returncode == 0:
                return times.append(time.time())

    times, pausing = [], threading.Thread(target=pause)
    if random.random() < 0.6:
        pausing.start()
    while time.time() < end:
        sleep(random.expovariate(1 / 0.9))
        nodes, other, what = *random.sample(machines, 2), random.choice(
            ["killed", "off", "off", "frozen", "cut", "one way", "heal", "back", "back", "back"]
        )
        if what in ("cut", "one way"):
            lab.cut(nodes, other, both=what == "cut")
        elif what == "heal":
            lab.heal()
        elif nodes[0] in down:
            revive(nodes[0])
        elif what == "back":
            down and revive(random.choice(list(down)))
        else:
            some = nodes if what == "off" or random.random() < 0.5 else [random.choice(nodes)]
            lab.signal(SIGSTOP, *some) if what == "frozen" else lab.kill(*some)
            down[nodes[0]] = what, some
        lab.log("step", what=what, nodes=nodes, other=other)
    lab.heal()
    while down:
        revive(next(iter(down)))
    if not pausing.ident:
        return
    pausing.join()
    lab.settle()
    sleep(2)
    if times:
        stands(lab, times[0], paused=True)
    for _ in range(10):
        if lab.cli("resume").returncode == 0:
            break

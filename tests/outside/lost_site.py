"""Loses a whole site for good, and follows the runbook."""
import re
import time
from signal import SIGTERM

from cluster import sh
from lab import Lab
from steps import goes_on, quiet, wipe

SITE = "north"
SPARE = "10.1.0.2"  # a machine in the east, for a new controller and etcd member


def change(lab: Lab, options: str) -> None:
    """Runs `init`, starts the new nodes, and restarts the others that it lists, one at a time."""
    sh(f"{lab.binary} init --out cl {options} >init.txt")
    lab.log("note", question=options, answer=(said := open("init.txt").read()))
    lab.start(*(new := lab.read_nodes()))
    for name in re.findall(r"^  cl/(?:nodes|agents)/(\S+)$", said, re.MULTILINE):
        if name not in lab.procs or name in new:
            continue
        began = time.time()
        lab.kill(name, how=SIGTERM)
        lab.start(name)
        if lab.is_agent(name):  # it may be resting after a stall, so it is awaited only at the end
            continue
        while (why := lab.sick(name)) and time.time() < began + 60:
            time.sleep(0.1)
        if why:
            lab.log("unwell", problems={name: why})


def lose_site(lab: Lab) -> None:
    """Nothing is promised of the site's own records afterwards, so they are read for the last time first."""
    for _ in range(4):  # so that the leader is lost with it, as a rule
        if lab.nodes[leader := lab.leader]["site"] != SITE:
            lab.kill(leader, how=SIGTERM)
            time.sleep(3)
            lab.start(leader)
            lab.settle()
    lab.close_sites(SITE)
    lab.read_out(SITE)
    doomed = [name for name, node in lab.nodes.items() if node["site"] == SITE]
    lab.log("note", question="the leader as the site is lost", answer=lab.leader)
    lab.kill(*lab.procs.keys() & doomed)
    lab.gone.update(doomed)
    wipe(lab, *(name for name in doomed if name not in lab.hosts))
    began = time.time()
    quiet(lab, [name for name in doomed if name in lab.hosts], 2, 20)
    lab.log("goes_on", began=began, lost=SITE)
    lab.log("site_removed", site=SITE)
    change(lab, f"--remove-site {SITE}")
    goes_on(lab, 25, lost=SITE)
    lab.add_machine(SPARE)
    change(lab, f"--metrics-address 0.0.0.0 --etcd east={SPARE} --controller east={SPARE}")
    goes_on(lab, 25, lost=SITE)

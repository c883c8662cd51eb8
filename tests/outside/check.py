#!/usr/bin/python3
"""Runs a Ripplemap cluster under load and faults, records what its clients saw, and judges that."""
import argparse
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import upgrade
from cluster import SITES, sh
from faults import FAULTS
from lab import Lab
from lost_site import lose_site

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binaries", help="the folder that holds `ripplemap`")
parser.add_argument("--out", help="a new folder for the history (default: a temporary one)")
parser.add_argument("--seed", type=int, default=random.randrange(10**6))
parser.add_argument("--only", default="^(?!x_)", help="a pattern for the names of the faults to inflict")
parser.add_argument("--rounds", type=int, default=1)
parser.add_argument("--scale", type=float, default=1, help="a factor on the load and the rate of reads")
parser.add_argument(
    "--collectors", default="11,12,13", help="the last bytes of a site's collectors' addresses"
)
parser.add_argument("--seconds", type=float, default=1e9, help="inflict no new fault after this long")
parser.add_argument("--turns", type=int, default=5, help="exchanges in each request to the service `talk`")
parser.add_argument("--in-order", action="store_true", help="don't shuffle the faults")
parser.add_argument(
    "--round-trip",
    type=float,
    default=0,
    help="milliseconds between the sites' nodes; the fault x_slow_link_* needs it",
)
parser.add_argument("--upgrade-from", help="the folder of an older release, to upgrade before the faults")
options = parser.parse_args()
if os.getpid() != 1:  # as process 1 of its own namespaces, it leaves nothing behind however it ends
    os.execvp(
        "unshare", ["unshare", "-nmpf", "--mount-proc", "--kill-child", sys.executable, "-B", *sys.argv]
    )


source, binary = os.path.dirname(os.path.abspath(__file__)), os.path.abspath(options.binaries + "/ripplemap")
first = os.path.abspath(options.upgrade_from + "/ripplemap") if options.upgrade_from else binary
out = options.out or tempfile.mkdtemp(prefix="promises-")
os.makedirs(out, exist_ok=True)
os.chdir(out)
print(f"seed {options.seed}, history in {out}", flush=True)
sh(f"g++ -std=c++20 -O2 -pthread {source}/traffic.cc -o traffic")
for tool in ["slowsync"] + ["wan"] * bool(options.round_trip):
    sh(f"g++ -std=c++20 -O2 -w -pthread {source}/{tool}.cc -o {tool}")
random.seed(options.seed)
names = [n for n in FAULTS if re.search(options.only, n) and ("x_" in options.only or n[:2] != "x_")]
names *= options.rounds
if not options.in_order:
    random.shuffle(names)
# Nothing undoes the loss of a site, so it comes last. An upgrade's backup needs all three sites.
if not options.upgrade_from and re.search(options.only, "site_lost_for_good"):
    FAULTS["site_lost_for_good"] = lose_site
    names.append("site_lost_for_good")

lab = Lab(first, options.collectors.split(","), options.round_trip)
if problems := lab.settle()[1]:
    sys.exit(f"the cluster did not start: {problems}")
lab.start_traffic(options.scale, options.turns)
lab.start_clients(options.scale)
time.sleep(25)
if options.upgrade_from:
    time.sleep(35)
    lab.await_depends(240)  # so that the upgrade has edges of each kind to keep
    older = upgrade.upgrade(lab, binary)
lab.declare_agentless()  # which the older release doesn't know
lab.insist("backup", "backup")
lab.await_depends(240)  # so that the faults meet some
for name in names:
    if time.time() > lab.epoch + options.seconds:
        break
    time.sleep(2.5)
    began = time.time()
    try:
        FAULTS[name](lab)
    except Exception:  # the history so far is still worth judging
        lab.log("abandoned", name=name, why=traceback.format_exc())
        lab.mend()
    undone = time.time()
    seconds, problems = lab.settle()
    lab.log("fault", name=name, began=began, undone=undone, unwell=problems)
    print(f'{name}: {undone - began:.0f} s, well {seconds:.1f} s later {problems or ""}', flush=True)
    if unwell := problems.keys() & lab.procs.keys():  # so that they are blamed only once
        lab.kill(*unwell)
        lab.start(*unwell)
        problems = lab.settle()[1]
        lab.log("revived", began=began)
        if problems:
            print("no more faults, since they would meet a cluster that is still unwell", flush=True)
            break
    status = lab.https("controller-1", "status") or {}
    if status.get("policy", {}).get("paused"):  # or the faults that follow would meet no holds
        lab.log("left_paused", problems=status.get("problems"))
        lab.cli("resume")
time.sleep(4)
for process in reversed(lab.traffic):
    process.kill()
    time.sleep(0.05)  # the clients first
for name in ("rows", "stalls", "left"):
    shutil.copy(f"calls/{name}", name)
lab.running = False
for thread in lab.threads:
    thread.join()
lab.close_sites(*(remaining := SITES.keys() - lab.closed_sites))
lab.log("last", status=lab.https("controller-1", "status"), map=lab.https("controller-1", "map"))
with ThreadPoolExecutor() as pool:
    list(pool.map(lab.read_out, remaining))
for controller in lab.role("controller"):
    lab.log(
        "verify",
        node=controller,
        code=(r := lab.cli("verify", view=controller)).returncode,
        answer=(r.stdout + r.stderr)[-500:],
    )
    for version in random.sample(sorted(lab.versions), min(len(lab.versions), 100)):
        if found := lab.https(controller, f"map?version={version}"):
            lab.saw_map("old", controller, 0, found)
        else:
            lab.log("lacks", node=controller, version=version)
lab.kill(*list(lab.procs))
if options.upgrade_from:
    try:
        upgrade.restore(lab, *older)
    except Exception:
        lab.log("abandoned", name="restore", why=traceback.format_exc())
sys.stdout.flush()
os.sched_setaffinity(0, lab.cpus)
os._exit(subprocess.run([sys.executable, "-B", f"{source}/judge.py"]).returncode)

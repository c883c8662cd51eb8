"""Faults of the detectors, of the network, and of several roles at once."""
import random
from time import sleep

from faults.registry import fault
from lab import Lab
from steps import damage, mid_publish, quiet, storm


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
def bytes_damaged_on_a_collector_and_a_controller(lab: Lab) -> None:
    two = [random.choice(lab.role(r)) for r in ("collector", "controller")]
    lab.kill(*two)
    damage(lab, *two)
    lab.start(*two)
    sleep(3)
    lab.cli("flows", "query", "--from", "2h", "--host", "nobody")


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

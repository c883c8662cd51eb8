"""Faults that go beyond the promises, or take long. Their names begin with x_, and they run only by name."""
import time
from signal import SIGCONT, SIGSTOP, SIGTERM
from time import sleep

from cluster import SITES, sh
from faults.registry import fault
from lab import Lab
from steps import fill, followers, machine, quiet, roll_back, snapshot, unfill, wipe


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

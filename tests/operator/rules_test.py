"""Applies the rules of seeded random perimeters with nftables, and tries every call. Needs root."""

import ipaddress
import json
import random
import subprocess
import tempfile
import unittest
from itertools import product
from pathlib import Path
from typing import Any

from programs import RIPPLEMAP
from rules_lab import OPEN_PORT, Call, Lab, is_v6

SEEDS = range(12)
PORTS = (80, 81)
HOSTS = {f"h{i}": [f"10.9.0.{i}", f"fd00::{i}"] for i in range(1, 5)}
UNLISTED = {f"h{i}": [f"10.9.0.10{i}", f"fd00::10{i}"] for i in range(1, 5)}
OUTSIDERS = ["10.9.0.50", "fd00::50", "10.9.0.51", "fd00::51"]
STRANGERS = ["10.9.0.66", "fd00::66"]
BOX, BOX_HOST, BOX_PORT = "172.17.0.2", "h1", 82
SHARED = "10.96.0.10"
LISTED = [BOX, *(address for addresses in HOSTS.values() for address in addresses)]
HOST_OF = {BOX: BOX_HOST} | {a: host for host in HOSTS for a in HOSTS[host] + UNLISTED[host]}

Json = dict[str, Any]


def draw_services(dice: random.Random) -> list[Json]:
    """Services share port numbers across hosts."""
    services: list[Json] = []
    for port in PORTS:
        hosts = dice.sample(sorted(HOSTS), len(HOSTS))
        for group in (hosts[:2], hosts[2:3]):
            listener = {"port": port, "protocol": dice.choice(["BOTH", "BOTH", "TCP", "UDP"])}
            services.append({"name": f"s{len(services)}", "hosts": group, "listeners": [listener]})
    listener = {"port": BOX_PORT, "protocol": "TCP", "address": BOX}
    return [*services, {"name": "boxed", "hosts": [BOX_HOST], "listeners": [listener]}]


def protocols(service: Json) -> list[bool]:
    """Whether each is UDP."""
    return {"BOTH": [False, True], "TCP": [False], "UDP": [True]}[service["listeners"][0]["protocol"]]


def draw_map(dice: random.Random, services: list[Json]) -> Json:
    edges = [{"from": a["name"], "to": b["name"], "kind": "calls", "experiment": "e-1", "statistic": 30}
             for a, b in product(services, services) if a is not b and dice.random() < 0.1]
    clients = [{"host": host} for host in HOSTS] + [{"client_address": address} for address in OUTSIDERS]
    seen = [client | {"to": service["name"], "transport": "udp" if dice.choice(protocols(service)) else "tcp"}
            for client, service in product(clients, services)
            if dice.random() < 0.2 and client.get("host") not in service["hosts"]
            and not (service["name"] == "boxed" and is_v6(client.get("client_address", "")))]
    hosts = [{"name": name, "site": "main", "addresses": addresses} for name, addresses in HOSTS.items()]
    return {"format": 2, "edges": edges, "unexplained": seen,
            "catalog": {"hosts": hosts, "services": services}}


def calls_to(service: Json, clients: list[str], addresses: dict[str, list[str]]) -> list[Call]:
    listener = service["listeners"][0]
    servers = [BOX] if "address" in listener else [a for host in service["hosts"] for a in addresses[host]]
    return [Call(client, server, listener["port"], udp)
            for client, server, udp in product(clients, servers, protocols(service))
            if is_v6(client) == is_v6(server)]


def is_named(address: str, peer: str) -> bool:
    """Whether a peer in a comparison includes the address."""
    if peer.startswith("everyone else"):
        return True
    return ipaddress.ip_address(address) in ipaddress.ip_network(peer.split()[0])


class RulesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.lab = lab = self.enterContext(Lab())
        for host in HOSTS:
            lab.add(host, HOSTS[host] + UNLISTED[host])
        lab.add("outside", OUTSIDERS + STRANGERS)
        lab.add("box", [BOX], parent=BOX_HOST)
        lab.run(BOX_HOST, "ip addr add 172.17.0.1/24 dev to-box; echo 1 > /proc/sys/net/ipv4/ip_forward")
        lab.run("box", "ip route add default via 172.17.0.1")
        for name in {*HOSTS, "outside"} - {BOX_HOST}:
            lab.run(name, f"ip route add {BOX} via {HOSTS[BOX_HOST][0]}")
        lab.listen([*PORTS, BOX_PORT])

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [RIPPLEMAP, "perimeter", *arguments, f"--map={self.folder}/map.json"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        self.assertIn(result.returncode, (0, 3), result.stderr)
        return result

    def ask(self, *arguments: str) -> str:
        return self.run_command(*arguments).stdout

    def answer(self, *arguments: str) -> Json:
        found: Json = json.loads(self.ask(*arguments, "--format=json"))
        return found

    def apply(self, perimeter: list[str]) -> None:
        rules = self.ask(*perimeter, "--format=nftables")
        for host in HOSTS:
            self.lab.run(host, "nft -f -", rules)
            self.assertTrue(self.lab.passes(Call(HOSTS[host][0], STRANGERS[0], OPEN_PORT, False)))

    def check_dry_run(self, perimeter: list[str], passed: dict[Call, bool]) -> None:
        for udp in (False, True):
            calls = [call for call in passed if call.udp == udp and call.server in LISTED]
            flows = [{"src": c.client, "src_port": 40000, "dst": c.server, "dst_port": c.port,
                      "protocol": "udp" if udp else "tcp"} for c in calls]
            (self.folder / "flows").write_text("\n".join(map(json.dumps, flows)))
            if not calls:
                continue
            rows = self.answer(*perimeter, f"--flows={self.folder}/flows")["dry_run"]["blocked"]
            said = {Call(row["client_address"], row["server_address"], row["port"], udp) for row in rows}
            self.assertEqual(said, {call for call in calls if not passed[call]})

    def check_answer(self, perimeter: list[str], found: Json, passed: dict[Call, bool]) -> None:
        services = {service["name"]: service for service in found["catalog"]["services"]}
        for edge in found["edges"]:
            clients = [address for host in services[edge["from"]]["hosts"] for address in HOSTS[host]]
            for call in calls_to(services[edge["to"]], clients, HOSTS):
                self.assertTrue(passed[call], edge)
        rows = {(row["client"], row["server"]): row for row in self.answer(*perimeter)["unproven"]}
        for seen in found["unexplained"]:
            client = seen.get("host") or seen["client_address"]
            calls = calls_to(services[seen["to"]], HOSTS.get(client, [client]), HOSTS)
            outcomes = {passed[call] for call in calls if call.udp == (seen["transport"] == "udp")}
            row = rows.get((client, seen["to"]), {})
            self.assertIn(not row.get("blocked"), outcomes, seen)
            self.assertTrue(len(outcomes) == 1 or row.get("unguarded"), seen)

    def check_comparison(self, changes: list[Json], service: Json, gained: list[Call]) -> None:
        """Each call that has begun to pass is named."""
        added = [change for change in changes if change["change"] == "added"]
        clients = [c["peer"] for c in added if c["direction"] == "in" and c["service"] == service["name"]]
        callers = [c["peer"] for c in added if c["peer"].startswith(service["name"] + ", from ")]
        for call in gained:
            leaves = any(HOST_OF.get(call.client, "nobody") in peer for peer in callers)
            self.assertTrue(leaves or any(is_named(call.client, peer) for peer in clients), (call, added))

    def test_what_gets_through_is_what_was_said(self) -> None:
        for seed in SEEDS:
            dice = random.Random(seed)
            services = draw_services(dice)
            before: dict[Call, bool] = {}
            for _ in range(2):
                found = draw_map(dice, services)
                (self.folder / "map.json").write_text(json.dumps(found))
                inside = dice.sample(services, 3)
                perimeter = [service["name"] for service in inside]
                perimeter += [flag for flag in ("--strict", "--egress") if dice.random() < 0.6]
                with self.subTest(seed=seed, perimeter=perimeter):
                    before = self.check(perimeter, found, before)

    def check(self, perimeter: list[str], found: Json, before: dict[Call, bool]) -> dict[Call, bool]:
        services = found["catalog"]["services"]
        in_force = self.folder / "in-force.nft"
        changes = self.answer(*perimeter, f"--against={in_force}")["comparison"]["changes"] if before else []
        self.apply(perimeter)
        clients = LISTED + OUTSIDERS + STRANGERS
        addresses = {host: HOSTS[host] + UNLISTED[host] for host in HOSTS}
        tried = [calls_to(service, clients, addresses) for service in services]
        passed = {call: self.lab.passes(call) for calls in tried for call in calls}
        self.check_dry_run(perimeter, passed)
        self.check_answer(perimeter, found, passed)
        for service, calls in zip(services, tried):
            if before:
                self.check_comparison(changes, service, [c for c in calls if passed[c] and not before[c]])
            for call in calls:
                limited = not call.udp or protocols(service) == [True] or "--strict" in perimeter
                if call.client in STRANGERS:
                    self.assertEqual(passed[call], service["name"] not in perimeter or not limited, call)
                elif call.server not in LISTED and service["name"] in perimeter:
                    twin = call._replace(server=HOSTS[HOST_OF[call.server]][is_v6(call.server)])
                    self.assertEqual(passed[call], passed[twin], call)
        in_force.write_text(self.lab.run(BOX_HOST, "nft list ruleset"))
        self.lab.run("switch", "nft --check -f -", in_force.read_text())
        self.assertEqual(self.answer(*perimeter, f"--against={in_force}")["comparison"]["changes"], [])
        return passed

    def save(self, *listeners: Json, families: int = 2, **lists: list[Any]) -> None:
        services = [{"name": "s", "hosts": ["h1"], "listeners": listeners},
                    {"name": "vault", "hosts": ["h2"], "port": PORTS[1]}]
        hosts = [{"name": name, "addresses": HOSTS[name][:families]} for name in HOSTS]
        found: Json = {"edges": [], "catalog": {"hosts": hosts, "services": services}, **lists}
        (self.folder / "map.json").write_text(json.dumps(found))

    def test_untracked_udp_is_guarded_but_replies_come_back(self) -> None:
        self.save({"port": PORTS[0], "protocol": "UDP"})
        untracked = "table inet t { chain c { type filter hook prerouting priority raw; notrack; }; }"
        self.lab.run("h1", "nft -f -", untracked)
        self.apply(["s"])
        for server, peer in zip(HOSTS["h1"], STRANGERS):
            asked = self.lab.receivers[peer, PORTS[1]]
            self.assertFalse(self.lab.was_sent(asked, server, PORTS[0]))
            self.assertTrue(self.lab.was_sent(self.lab.receivers[server, PORTS[0]], peer, PORTS[1]))
            self.assertTrue(self.lab.was_sent(asked, server, PORTS[0]))
            self.assertFalse(self.lab.passes(Call(peer, server, PORTS[0], True)))

    def test_replies_keep_a_subscription_open_and_no_other_flow(self) -> None:
        self.save({"port": PORTS[0], "protocol": "UDP"})
        self.apply(["s"])
        for server, peer, family in zip(HOSTS["h1"], STRANGERS, ("ip", "ip6")):
            asked = f"inet ripplemap_perimeter asked_{family}"
            # The service asked 90 s ago.
            self.lab.run("h1", f"nft add element {asked} "
                               f"{{ {peer} . {PORTS[1]} . {server} . {PORTS[0]} expires 30s }}")
            self.assertTrue(self.lab.was_sent(self.lab.receivers[peer, PORTS[1]], server, PORTS[0]))
            self.assertFalse(self.lab.passes(Call(peer, server, PORTS[0], True)))
            listed = json.loads(self.lab.run("h1", f"nft -j list set {asked}"))["nftables"][1]["set"]["elem"]
            self.assertEqual([flow["elem"]["expires"] > 30 for flow in listed], [True])

    @unittest.expectedFailure
    def test_a_subscription_outlasts_the_loading_of_the_rules(self) -> None:
        server, feed = HOSTS["h1"][0], HOSTS["h2"][0]
        call = {"from": "s", "host": "h1", "to": "vault", "port": PORTS[1], "transport": "udp"}
        self.save({"port": PORTS[0], "protocol": "UDP"}, unexplained=[call])
        self.lab.was_sent(self.lab.receivers[server, PORTS[0]], feed, PORTS[1])
        self.apply(["s"])
        self.assertTrue(self.lab.was_sent(self.lab.receivers[feed, PORTS[1]], server, PORTS[0]))

    def test_a_call_to_an_unlisted_address_opens_it_to_nobody_else(self) -> None:
        server = UNLISTED["h1"][1]
        call = {"host": "h3", "server_address": server, "port": PORTS[0], "transport": "tcp"}
        self.save({"port": PORTS[0]}, families=1, unexplained=[call])
        self.apply(["s"])
        self.assertFalse(self.lab.passes(Call(STRANGERS[1], server, PORTS[0], False)))
        self.assertIn("UNLISTED", self.ask("s"))

    def test_datagrams_to_an_unlisted_address_are_left_to_its_agent(self) -> None:
        server = UNLISTED["h1"][0]
        sent = [{"host": "h3", "server_address": server, "port": PORTS[0], "transport": "udp"}]
        found = [{"service": "s", "address": server, "port": PORTS[0], "udp": True}]
        for watched, known, strict in product((False, True), repeat=3):
            self.save({"port": PORTS[0], "protocol": "UDP"}, unexplained=sent,
                      watched_hosts=["h1"] * watched, unlisted_listeners=found * known)
            self.apply(["s", *["--strict"] * strict])
            self.assertEqual(self.lab.passes(Call(HOSTS["h3"][0], server, PORTS[0], True)),
                             not watched and not strict, (watched, known, strict))

    def test_answered_datagrams_to_an_unlisted_address_are_calls(self) -> None:
        server = UNLISTED["h1"][0]
        sent = {"host": "h3", "server_address": server, "port": PORTS[0], "transport": "udp",
                "answered": True}
        found = [{"service": "s", "address": server, "port": PORTS[0], "udp": True}]
        for known in (False, True):
            self.save({"port": PORTS[0], "protocol": "UDP"}, unexplained=[sent],
                      watched_hosts=["h1"], unlisted_listeners=found * known)
            self.apply(["s"])
            self.assertTrue(self.lab.passes(Call(HOSTS["h3"][0], server, PORTS[0], True)), known)

    def test_a_caller_that_only_an_exporter_saw_at_an_unlisted_address_is_admitted_there_alone(self) -> None:
        server, client, allow = "2001:db8::1", "2001:db8::50", self.folder / "allow"
        for name, address in (("h1", server), ("outside", client), ("outside", "2001:db8::66")):
            self.lab.run(name, f"ip addr add {address}/64 nodad dev eth0")
            self.lab.machines[address] = name
        self.lab.listen(PORTS, [server])
        for transport in ("tcp", "udp", "udp-one-way", "udp-unanswered"):
            udp, called = transport != "tcp", transport != "udp-unanswered"
            seen = {"client_address": client, "server_address": server, "port": PORTS[0]}
            self.save({"port": PORTS[0], "protocol": "UDP" if udp else "TCP"}, families=1,
                      unexplained=[seen | {"transport": transport}],
                      possible_listeners=[{"service": "s", "address": server, "port": PORTS[0], "udp": udp}])
            allow.write_text(self.ask("s", "--format=review"))
            self.assertEqual("IN DOUBT" in self.ask("s"), transport == "udp-one-way")
            choices: list[list[str]] = [[], ["--strict"], ["--strict", f"--allow={allow}"]]
            for flags in choices:
                self.apply(["s", *flags])
                admitted = called and flags != ["--strict"]
                calls = [Call(source, server, PORTS[0], udp) for source in (client, "2001:db8::66")]
                self.assertEqual(list(map(self.lab.passes, calls)), [admitted, False], (transport, flags))
                self.assertEqual("UNLISTED" in self.ask("s", *flags), not admitted)

    def test_unanswered_senders_are_admitted_at_a_listed_group_alone(self) -> None:
        port, in_force = 5001, self.folder / "in-force.nft"
        groups = ("239.1.1.2", "ff15::2", "255.255.255.255", "10.9.0.255")
        senders = [{"host": "h3"}, *({"client_address": address} for address in OUTSIDERS[:2])]
        self.save({"port": port, "protocol": "UDP"},
                  *({"port": port, "protocol": "UDP", "address": group, "shared": True} for group in groups),
                  unexplained=[sender | {"to": "s", "transport": "udp-unanswered"} for sender in senders])
        self.lab.join("h1", groups[:2], port)
        for strict in (False, True):
            perimeter = ["s", *["--strict"] * strict]
            self.apply(perimeter)
            passed: dict[Call, bool] = {}
            for client, server in product([*HOSTS["h3"], *HOSTS["h4"], *OUTSIDERS[:2], *STRANGERS],
                                          [*groups, *HOSTS["h1"]]):
                if is_v6(client) != is_v6(server):
                    continue
                call = Call(client, server, port, True)
                passed[call] = self.lab.reaches_group(call, HOSTS["h1"][is_v6(client)])
                recorded = client in HOSTS["h3"] + OUTSIDERS
                self.assertEqual(passed[call], recorded and server in groups and not strict, (call, strict))
            self.check_dry_run(perimeter, passed)
            rows = self.answer(*perimeter)["unproven"]
            self.assertEqual({bool(row.get("blocked")) for row in rows}, {strict})
            for options in ("", "-n"):
                in_force.write_text(self.lab.run("h1", f"nft {options} list ruleset"))
                comparison = self.answer(*perimeter, f"--against={in_force}")["comparison"]
                self.assertEqual(comparison["changes"], [])

    def test_an_answer_to_a_groups_sender_does_not_let_it_in(self) -> None:
        listener, server = {"port": PORTS[0], "protocol": "UDP"}, HOSTS["h1"][0]
        senders = [{"host": host, "to": "s", "transport": "udp-unanswered"} for host in ("h2", "h3")]
        call = {"from": "s", "host": "h1", "to": "vault", "transport": "udp"}
        self.save(listener, listener | {"address": "239.1.1.2", "shared": True}, unexplained=[*senders, call])
        self.apply(["s"])
        for host, is_called in (("h2", True), ("h3", False)):
            peer = HOSTS[host][0]
            self.assertTrue(self.lab.was_sent(self.lab.receivers[server, PORTS[0]], peer, PORTS[1]))
            passed = self.lab.was_sent(self.lab.receivers[peer, PORTS[1]], server, PORTS[0])
            self.assertEqual(passed, is_called)

    def test_egress_covers_unlisted_addresses_and_containers(self) -> None:
        self.save({"port": PORTS[0]})
        self.apply(["s", "--egress"])
        for client in (BOX, *UNLISTED["h1"]):
            self.assertFalse(self.lab.passes(Call(client, HOSTS["h2"][is_v6(client)], PORTS[1], False)))
            self.assertTrue(self.lab.passes(Call(client, HOSTS["h2"][is_v6(client)], PORTS[0], False)))

    def test_egress_spares_a_listed_host_that_is_only_forwarded(self) -> None:
        self.save({"port": PORTS[0]})
        found = json.loads((self.folder / "map.json").read_text())
        found["catalog"]["hosts"].append({"name": "desk", "addresses": [BOX]})
        (self.folder / "map.json").write_text(json.dumps(found))
        self.apply(["s", "--egress"])
        self.assertTrue(self.lab.passes(Call(BOX, HOSTS["h2"][0], PORTS[1], False)))
        self.assertFalse(self.lab.passes(Call(HOSTS["h1"][0], HOSTS["h2"][0], PORTS[1], False)))

    def wire(self) -> tuple[str, str]:
        """Gives h1 a bridge, with a machine on a wire and a container. Returns their addresses."""
        desk, neighbour = "172.18.0.2", "172.18.0.3"
        self.lab.add("neighbour", [neighbour], parent="h1")
        # A tunnel to h3 stands in for the wire.
        tunnel = "ip link add wire up type vxlan id 1 dstport 4789 remote"
        self.lab.run("h1", f"""{tunnel} {HOSTS['h3'][0]}; ip link add lan up type bridge
            ip link set wire master lan; ip link set to-neighbour master lan
            ip addr add 172.18.0.1/24 dev lan""")
        self.lab.run("h3", f"""{tunnel} {HOSTS['h1'][0]}; ip addr add {desk}/24 dev wire
            ip route add {HOSTS['h2'][0]} via 172.18.0.1""")
        self.lab.run("neighbour", "ip route add default via 172.18.0.1")
        self.lab.run("h2", f"ip route add 172.18.0.0/24 via {HOSTS['h1'][0]}")
        self.lab.machines[desk] = "h3"
        return desk, neighbour

    def test_egress_spares_a_machine_that_is_wired_to_a_bridge_but_no_container_on_it(self) -> None:
        desk, neighbour = self.wire()
        self.save({"port": PORTS[0]})
        self.apply(["s", "--egress", "--strict", "--name=second"])
        self.apply(["s", "--egress", "--strict"])
        for netfilter in (0, 1):
            self.lab.run("h1", f"echo {netfilter} > /proc/sys/net/bridge/bridge-nf-call-iptables || true")
            for client in (desk, neighbour):
                passed = self.lab.passes(Call(client, HOSTS["h2"][0], PORTS[1], False))
                self.assertEqual(passed, client == desk, (client, netfilter))

    def test_another_firewall_may_classify_a_wired_machines_packets(self) -> None:
        desk, neighbour = self.wire()
        self.save({"port": PORTS[0]})
        for family, hook in (("inet", "prerouting priority raw"), ("inet", "prerouting priority mangle"),
                             ("bridge", "prerouting priority filter"),
                             ("netdev", "ingress device wire priority 0")):
            self.lab.run("h1", "nft -f -", f"""flush ruleset
                table {family} t {{ chain c {{ type filter hook {hook}; meta priority set 1:10 ; }}; }}""")
            self.apply(["s", "--egress", "--strict"])
            for client in (desk, neighbour):
                passed = self.lab.passes(Call(client, HOSTS["h2"][0], PORTS[1], False))
                self.assertEqual(passed, client == desk, (client, family, hook))

    def test_a_bridge_table_that_is_left_over_tags_nothing_that_is_routed(self) -> None:
        desk, _ = self.wire()
        self.save({"port": PORTS[0]})
        self.apply(["s", "--egress"])
        self.apply(["s"])
        self.lab.run("h1", "echo 0 > /proc/sys/net/ipv4/ip_forward_update_priority")
        self.lab.run("h1", "nft -f -", """table inet t { chain c {
            type filter hook forward priority 0; meta priority fffe:0 reject with tcp reset; }; }""")
        self.assertTrue(self.lab.passes(Call(desk, HOSTS["h2"][0], PORTS[1], False)))

    def test_egress_spares_the_recorded_calls_of_an_unlisted_machine(self) -> None:
        call = Call(BOX, HOSTS["h2"][0], PORTS[1], False)
        seen = [{"client_address": BOX, "to": "vault"}]
        for claimed in (False, True):
            own = [{"host": "h1", "address": BOX, "to": "vault"}] if claimed else []
            self.save({"port": PORTS[0]}, unexplained=seen, unlisted_sources=own)
            self.apply(["s", "--egress"])
            self.assertEqual(self.lab.passes(call), not claimed)
        self.save({"port": PORTS[0]}, unexplained=seen)
        for line in ("", f"address {BOX} -> vault"):
            (self.folder / "allow").write_text(line)
            self.apply(["s", "--egress", "--strict", f"--allow={self.folder}/allow"])
            self.assertEqual(self.lab.passes(call), bool(line))

    def test_a_strict_dry_run_and_review_show_the_cut_call_of_a_machine_behind_a_router(self) -> None:
        call = Call(BOX, HOSTS["h2"][0], PORTS[1], False)
        flow = {"src": BOX, "src_port": 40000, "dst": call.server, "dst_port": call.port, "protocol": "tcp"}
        (self.folder / "flows").write_text(json.dumps(flow))
        allow = self.folder / "allow"
        perimeter = ["s", "--egress", "--strict", f"--allow={allow}"]
        self.save({"port": PORTS[0]}, unexplained=[{"client_address": BOX, "to": "vault"}])
        for reviewed in (False, True):
            allow.write_text("")
            if reviewed:
                allow.write_text(self.ask(*perimeter, "--format=review"))
            self.apply(perimeter)
            self.assertEqual(self.lab.passes(call), reviewed)
            dry_run = self.run_command(*perimeter, f"--flows={self.folder}/flows")
            self.assertEqual((dry_run.returncode, BOX in dry_run.stdout),
                             (0, False) if reviewed else (3, True), dry_run.stdout)

    def test_one_way_datagrams_pass_except_where_a_client_would_be_answered(self) -> None:
        doubts = [{"client_address": address, "to": "s", "transport": "udp-one-way"} for address in STRANGERS]
        for hosts in ((), ("h1",)):
            replying = [{"service": "s", "host": host, "port": PORTS[0]} for host in hosts]
            self.save({"port": PORTS[0], "protocol": "UDP"}, {"port": BOX_PORT, "protocol": "UDP"},
                      {"port": PORTS[1], "protocol": "TCP"}, unexplained=doubts, replying_ports=replying)
            self.apply(["s"])
            passed: dict[Call, bool] = {}
            for client, server in zip(STRANGERS, HOSTS["h1"]):
                passed[Call(client, server, PORTS[0], True)] = not replying
                passed[Call(client, server, BOX_PORT, True)] = True
                passed[Call(client, server, PORTS[1], False)] = False
            self.assertEqual({call: self.lab.passes(call) for call in passed}, passed)
            self.check_dry_run(["s"], passed)
            in_force = self.folder / "in-force.nft"
            in_force.write_text(self.lab.run("h1", "nft list ruleset"))
            self.assertEqual(self.answer("s", f"--against={in_force}")["comparison"]["changes"], [])

    def translate(self, target: str) -> None:
        """Has h1 lead a shared address to the target, and masquerade what its container sends on."""
        self.save({"port": PORTS[0]}, {"port": PORTS[0], "address": SHARED, "shared": True},
                  unexplained=[{"client_address": OUTSIDERS[0], "to": "s"}])
        self.lab.run("h1", "nft -f -", f"""flush ruleset
            table ip nat {{
              chain in {{ type nat hook prerouting priority dstnat; ip daddr {SHARED} dnat to {target}; }}
              chain out {{ type nat hook postrouting priority srcnat; oif eth0 ip saddr {BOX} masquerade; }}
            }}""")
        for name in ("outside", "h3"):
            self.lab.run(name, f"ip route replace {SHARED} via {HOSTS['h1'][0]}")
        (self.folder / "allow").write_text(f"address {OUTSIDERS[0]} -> s")
        self.apply(["s", "--strict", f"--allow={self.folder}/allow"])

    def test_a_shared_address_that_the_host_only_translates_is_guarded(self) -> None:
        for target, udp in product((HOSTS["h1"][0], BOX), (False, True)):
            self.translate(target)
            for client in (OUTSIDERS[0], STRANGERS[0], HOSTS["h3"][0]):
                arrived = self.lab.arrives(Call(client, SHARED, PORTS[0], udp), target)
                self.assertEqual(arrived, client == OUTSIDERS[0], (client, target, udp))
        self.translate(HOSTS["h2"][0])
        self.assertTrue(self.lab.arrives(Call(BOX, SHARED, PORTS[0], False), HOSTS["h2"][0]))

    def test_a_call_to_a_shared_address_spoils_no_other_from_the_same_port(self) -> None:
        host = HOSTS["h1"][0]
        others = [(host, host), (BOX, BOX), (SHARED, host)]
        for port, (udp, (server, target)) in enumerate(product((False, True), others), 20000):
            self.translate(host)
            guarded = Call(STRANGERS[0], SHARED, PORTS[0], udp)
            other = Call(STRANGERS[0], server, PORTS[1], udp)
            self.assertFalse(self.lab.arrives(guarded, host, port))
            self.assertTrue(self.lab.arrives(other, target, port), other)
            self.assertFalse(self.lab.arrives(guarded, host, port))

    def test_a_second_perimeter_changes_no_verdict_at_a_shared_address(self) -> None:
        routed = "10.9.0.102"
        self.translate(HOSTS["h2"][0])
        self.lab.run("outside", f"ip route add {routed} via {HOSTS['h1'][0]}")
        self.lab.run("h1", "echo 0 | tee /proc/sys/net/ipv4/conf/*/send_redirects")
        tables = []
        for name, addresses in (("first", (SHARED, routed)), ("second", ("10.96.0.11",))):
            self.save(*({"port": PORTS[0], "address": address, "shared": True} for address in addresses))
            tables.append(self.ask("s", "--strict", f"--name={name}", "--format=nftables"))
        self.lab.run("h1", "nft delete table inet ripplemap_perimeter")
        self.lab.run("h2", f"ip route replace {STRANGERS[0]} via {HOSTS['h1'][0]}")
        for order in (tables, tables[::-1]):
            self.lab.run("h1", "nft -f -", "".join(order))
            self.assertTrue(self.lab.arrives(Call(STRANGERS[0], routed, PORTS[0], True), routed))
            self.assertTrue(self.lab.arrives(Call(BOX, SHARED, PORTS[0], True), HOSTS["h2"][0]))
            self.assertFalse(self.lab.arrives(Call(STRANGERS[0], SHARED, PORTS[0], True), HOSTS["h2"][0]))

    def test_a_shared_address_that_is_led_to_another_is_guarded(self) -> None:
        for target in (UNLISTED["h1"][0], BOX):
            self.translate(target)
            self.save(*({"port": PORTS[0], "address": at, "shared": True} for at in (SHARED, target)))
            self.apply(["s", "--strict", f"--allow={self.folder}/allow"])
            for client, udp in product((OUTSIDERS[0], STRANGERS[0]), (False, True)):
                arrived = self.lab.arrives(Call(client, SHARED, PORTS[0], udp), target)
                self.assertEqual(arrived, client == OUTSIDERS[0], (client, target, udp))

    def test_one_way_datagrams_pass_at_a_floating_address_unless_its_holder_replies(self) -> None:
        floating = {host: UNLISTED[host][0] for host in ("h1", "h2")}
        listeners = [{"port": PORTS[0], "protocol": "UDP", "address": address, "shared": True}
                     for address in floating.values()]
        self.save(*listeners, replying_ports=[{"service": "s", "host": "h1", "port": PORTS[0]}],
                  unexplained=[{"client_address": STRANGERS[0], "to": "s", "transport": "udp-one-way"}])
        found = json.loads((self.folder / "map.json").read_text())
        found["catalog"]["services"][0]["hosts"] = list(floating)
        (self.folder / "map.json").write_text(json.dumps(found))
        self.apply(["s"])
        for host, address in floating.items():
            self.assertEqual(self.lab.passes(Call(STRANGERS[0], address, PORTS[0], True)), host == "h2")

    def test_a_socket_that_alternates_with_a_shared_address_loses_no_datagram(self) -> None:
        server = HOSTS["h2"][0]
        self.translate(server)
        with self.lab.open(BOX, True) as sender:
            for sent in range(5000):
                sender.sendto(b"call", (SHARED, PORTS[0]))
                sender.sendto(b"end", (server, OPEN_PORT))
                self.lab.receivers[server, OPEN_PORT].recv(16)
                self.assertTrue(self.lab.receive(server, PORTS[0]), sent)

    def test_a_comparison_reads_a_numeric_listing_and_refuses_a_terse_one(self) -> None:
        self.save({"port": PORTS[0]}, {"port": PORTS[0], "address": SHARED, "shared": True})
        perimeter = ["s", "--strict", "--egress"]
        self.apply(perimeter)
        in_force = self.folder / "in-force.nft"
        for options in ("", "-n", "-a -s"):
            in_force.write_text(self.lab.run("h1", f"nft {options} list ruleset"))
            self.lab.run("switch", "nft --check -f -", in_force.read_text())
            self.assertEqual(self.answer(*perimeter, f"--against={in_force}")["comparison"]["changes"], [])
        in_force.write_text(self.lab.run("h1", "nft -t list ruleset"))
        with self.assertRaisesRegex(AssertionError, "--terse"):
            self.ask(*perimeter, f"--against={in_force}")

    @unittest.expectedFailure
    def test_an_unlisted_address_is_guarded_before_its_host_has_sent_anything(self) -> None:
        self.save({"port": PORTS[0]}, families=1)
        self.lab.run("h1", "nft -f -", self.ask("s", "--format=nftables"))
        self.assertFalse(self.lab.passes(Call(STRANGERS[1], UNLISTED["h1"][1], PORTS[0], False)))

    @unittest.expectedFailure
    def test_strict_rules_admit_a_proved_transparent_proxy(self) -> None:
        edge = {"from": "vault", "to": "s", "kind": "calls", "experiment": "e-1", "statistic": 30}
        call = {"client_address": OUTSIDERS[0], "to": "s", "port": PORTS[0], "transport": "tcp"}
        self.save({"port": PORTS[0]}, edges=[edge], unexplained=[call])
        self.apply(["s", "--strict"])
        # The proxy's packets are those that its client would send.
        self.assertTrue(self.lab.passes(Call(OUTSIDERS[0], HOSTS["h1"][0], PORTS[0], False)))

    @unittest.expectedFailure
    def test_egress_spares_an_unlisted_machine_behind_a_veth(self) -> None:
        self.save({"port": PORTS[0]})
        self.apply(["s", "--egress"])
        self.assertTrue(self.lab.passes(Call(BOX, HOSTS["h2"][0], PORTS[1], False)))

    @unittest.expectedFailure
    def test_a_container_that_the_catalog_lacks_is_guarded_at_its_own_address(self) -> None:
        self.save({"port": PORTS[0]})
        self.apply(["s"])
        self.assertFalse(self.lab.passes(Call(STRANGERS[0], BOX, PORTS[0], False)))


if __name__ == "__main__":
    unittest.main()

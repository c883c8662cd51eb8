"""Applies the rules of seeded random perimeters with nftables, and tries every call. Needs root."""

import ipaddress
import json
import random
import unittest
from itertools import product

from rules_case import (BOX, BOX_HOST, BOX_PORT, HOST_OF, HOSTS, LISTED, OUTSIDERS, PORTS, SHARED, STRANGERS,
                        UNLISTED, Json, RulesCase)
from rules_lab import Call, is_v6

SEEDS = range(12)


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


class RulesTest(RulesCase):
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

    def check_trial(self, passed: dict[Call, bool], perimeter: list[str]) -> None:
        """Beside the rules in force, a trial notes just the calls that they refuse."""
        self.apply([*perimeter, "--trial"])
        self.assertEqual({call: self.lab.passes(call) for call in passed}, passed)
        listings = self.folder / "trial.nft"
        listings.write_text("".join(self.lab.run(host, "nft list ruleset") for host in HOSTS))
        rows = self.answer(*perimeter, f"--noted={listings}")["trial"]["noted"]
        noted = {Call(row["client_address"], row["server_address"], row["port"], row["udp"]) for row in rows}
        self.assertEqual(noted, {call for call in passed if not passed[call]})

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
        in_force = self.folder / "listed.nft"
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
        self.check_trial(passed, perimeter)
        self.list_rules()
        self.assertEqual(self.answer(*perimeter, f"--against={in_force}")["comparison"]["changes"], [])
        return passed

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

    def test_an_answer_that_was_pending_does_not_pass_for_a_request(self) -> None:
        server, client = HOSTS["h1"][0], STRANGERS[0]
        call = {"client_address": client, "to": "s", "transport": "udp"}
        self.save({"port": PORTS[0], "protocol": "UDP"}, unexplained=[call])
        self.apply(["s", "--strict"])
        self.assertTrue(self.lab.was_sent(self.lab.receivers[server, PORTS[0]], client, PORTS[1]))
        self.assertFalse(self.lab.was_sent(self.lab.receivers[client, PORTS[1]], server, PORTS[0]))

    def test_a_trial_takes_no_answer_to_an_unrecorded_client_for_a_request(self) -> None:
        self.save({"port": PORTS[0], "protocol": "UDP"})
        self.apply(["s", "--trial"])
        for port in (123, 40000):
            self.lab.receivers[HOSTS["h1"][0], PORTS[0]].sendto(b"x", (STRANGERS[0], port))
        asked = self.lab.run("h1", "nft list set inet ripplemap_perimeter_trial asked_ip")
        self.assertIn(" . 123 . ", asked)
        self.assertNotIn(" . 40000 . ", asked)

    def test_a_subscription_outlasts_the_loading_of_the_rules(self) -> None:
        server, feed = HOSTS["h1"][0], HOSTS["h2"][0]
        call = {"from": "s", "host": "h1", "to": "vault", "port": PORTS[1], "transport": "udp"}
        self.save({"port": PORTS[0], "protocol": "UDP"}, unexplained=[call])
        self.lab.was_sent(self.lab.receivers[server, PORTS[0]], feed, PORTS[1])
        self.apply(["s"])
        self.assertTrue(self.lab.was_sent(self.lab.receivers[feed, PORTS[1]], server, PORTS[0]))
        self.assertFalse(self.lab.passes(Call(feed, server, PORTS[0], True)))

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
            self.assertEqual(self.answer("s")["undecided_count"], 0 if watched else 1, known)
            self.apply(["s", "--strict" if strict else "--allow-doubts=one-way"])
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
            self.lab.give(name, address, 64)
        self.lab.listen(PORTS, [server])
        for transport in ("tcp", "udp", "udp-one-way", "udp-unanswered"):
            udp, called = transport != "tcp", transport != "udp-unanswered"
            seen = {"client_address": client, "server_address": server, "port": PORTS[0]}
            self.save({"port": PORTS[0], "protocol": "UDP" if udp else "TCP"}, families=1,
                      unexplained=[seen | {"transport": transport}],
                      possible_listeners=[{"service": "s", "address": server, "port": PORTS[0], "udp": udp}])
            allow.write_text(self.ask("s", "--format=review"))
            self.assertEqual("IN DOUBT" in self.ask("s"), transport.startswith("udp-"))
            choices = [["--allow-doubts=one-way", "--deny-doubts=all"], ["--strict"],
                       ["--strict", f"--allow={allow}"]]
            for flags in choices:
                self.apply(["s", *flags])
                admitted = called and flags != ["--strict"]
                calls = [Call(source, server, PORTS[0], udp) for source in (client, "2001:db8::66")]
                self.assertEqual(list(map(self.lab.passes, calls)), [admitted, False], (transport, flags))
                self.assertEqual("UNLISTED" in self.ask("s", *flags), not admitted)

    def test_a_decision_holds_at_groups_as_at_the_hosts_own_addresses(self) -> None:
        port = 5001
        groups = ("239.1.1.2", "ff15::2", "255.255.255.255", "10.9.0.255")
        senders = [{"host": "h3"}, *({"client_address": address} for address in OUTSIDERS[:2])]
        self.save({"port": port, "protocol": "UDP"},
                  *({"port": port, "protocol": "UDP", "address": group, "shared": True} for group in groups),
                  unexplained=[sender | {"to": "s", "transport": "udp-unanswered"} for sender in senders])
        self.lab.join("h1", groups[:2], port)
        refusal = self.run_command("s", "--format=nftables")
        self.assertEqual((refusal.returncode, refusal.stdout), (3, ""))
        for allowed in (True, False):
            perimeter = ["s", f"--{'allow' if allowed else 'deny'}-doubts=unanswered"]
            self.apply(perimeter)
            passed: dict[Call, bool] = {}
            for client, server in product([*HOSTS["h3"], *HOSTS["h4"], *OUTSIDERS[:2], *STRANGERS],
                                          [*groups, *HOSTS["h1"]]):
                if is_v6(client) != is_v6(server):
                    continue
                call = Call(client, server, port, True)
                passed[call] = self.lab.reaches_group(call, HOSTS["h1"][is_v6(client)])
                self.assertEqual(passed[call], allowed and client in HOSTS["h3"] + OUTSIDERS, (call, allowed))
            self.check_dry_run(perimeter, passed, groups)
            rows = self.answer(*perimeter)["unproven"]
            self.assertEqual({bool(row.get("blocked")) for row in rows}, {not allowed})

    def test_a_comparison_reads_a_numeric_listing_and_refuses_a_terse_one(self) -> None:
        self.save({"port": PORTS[0]}, {"port": PORTS[0], "address": SHARED, "shared": True},
                  {"port": PORTS[0], "address": "239.1.1.2", "shared": True})
        for links in ([], ["--container-link=to-*"]):
            perimeter = ["s", "--strict", "--egress", *links]
            self.apply(perimeter)
            for options in ("", "-n", "-a -s"):
                comparison = self.answer(*perimeter, f"--against={self.list_rules(options)}")["comparison"]
                self.assertEqual(comparison["changes"], [])
        with self.assertRaisesRegex(AssertionError, "--terse"):
            self.ask(*perimeter, f"--against={self.list_rules('-t')}")

    def test_a_transparent_proxys_clients_are_said_to_be_cut_until_they_are_reviewed(self) -> None:
        # The proxy's packets are those that its client would send, so no rule can admit the proxy alone.
        edge = {"from": "vault", "to": "s", "kind": "calls", "experiment": "e-1", "statistic": 30}
        call = {"client_address": OUTSIDERS[0], "to": "s", "port": PORTS[0], "transport": "tcp"}
        self.save({"port": PORTS[0]}, edges=[edge], unexplained=[call])
        allow = self.folder / "allow"
        for lines in ("", self.ask("s", "--format=review")):
            allow.write_text(lines)
            perimeter = ["s", "--strict", f"--allow={allow}"]
            self.apply(perimeter)
            passed = self.lab.passes(Call(OUTSIDERS[0], HOSTS["h1"][0], PORTS[0], False))
            self.assertEqual(passed, bool(lines))
            self.assertEqual(self.answer(*perimeter)["blocked_count"], 0 if lines else 1)


class OneFileTest(RulesTest):
    one_file = True

    def save_services(self, *services: tuple[str, int, list[str]]) -> Json:
        listed = [{"name": name, "hosts": hosts, "listeners": [{"port": port, "protocol": "BOTH"}]}
                  for name, port, hosts in services]
        found = draw_map(random.Random(1), listed)
        (self.folder / "map.json").write_text(json.dumps(found))
        return found

    def test_hosts_with_different_ports_share_a_file(self) -> None:
        found = self.save_services(("a", PORTS[0], ["h1"]), ("b", PORTS[1], ["h2", "h3"]),
                                   ("c", PORTS[0], ["h4"]))
        before: dict[Call, bool] = {}
        for perimeter in (["a", "b", "--strict", "--egress"], ["a", "b"], ["b", "--egress"]):
            before = self.check(perimeter, found, before)
            self.assertIn("h3", self.sharers)

    def test_hosts_that_need_opposite_rules_get_no_file(self) -> None:
        self.save_services(("a", PORTS[0], ["h1"]), ("b", PORTS[1], ["h2", "h3"]), ("c", PORTS[0], ["h2"]))
        for perimeter, reason in (("a c", "port 80"), ("a b", "port 80"), ("b --egress", "egress")):
            with self.assertRaisesRegex(AssertionError, f"can't share a file.*{reason}.*--out"):
                self.ask(*perimeter.split(), "--format=nftables")

    def test_a_host_outside_that_loads_it_keeps_its_listed_addresses(self) -> None:
        self.save_services(("a", PORTS[0], ["h1"]), ("b", PORTS[1], ["h2"]), ("c", PORTS[0], ["h4"]))
        self.lab.run("h4", "nft -f -", self.ask("a", "--strict", "--egress", "--format=nftables"))
        self.assertTrue(self.lab.passes(Call(STRANGERS[0], HOSTS["h4"][0], PORTS[0], False)))
        self.assertTrue(self.lab.passes(Call(HOSTS["h4"][0], HOSTS["h2"][0], PORTS[1], False)))


if __name__ == "__main__":
    unittest.main()

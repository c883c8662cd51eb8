"""Tries what --egress limits on a host that has containers, or routes for other machines. Needs root."""

import json
import unittest

from rules_case import BOX, HOSTS, OUTSIDERS, PORTS, UNLISTED, RulesCase
from rules_lab import Call, is_v6

VAULT = HOSTS["h2"][0]


class EgressRulesTest(RulesCase):
    def reaches_vault(self, client: str) -> bool:
        return self.lab.arrives(Call(client, HOSTS["h2"][is_v6(client)], PORTS[1], False), VAULT)

    def masquerade(self) -> None:
        self.lab.run("h1", "nft -f -", """table ip nat {
            chain out { type nat hook postrouting priority srcnat; oif eth0 masquerade; }; }""")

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

    def test_it_covers_the_hosts_unlisted_addresses_and_no_other_host(self) -> None:
        self.save({"port": PORTS[0]})
        self.apply(["s", "--egress"])
        for client in UNLISTED["h1"]:
            self.assertFalse(self.reaches_vault(client))
            self.assertTrue(self.lab.passes(Call(client, HOSTS["h2"][is_v6(client)], PORTS[0], False)))
        for client in (*HOSTS["h3"], *UNLISTED["h3"], OUTSIDERS[0]):
            self.assertTrue(self.reaches_vault(client))

    def test_it_spares_the_machines_that_the_host_only_routes_for(self) -> None:
        desk, neighbour = self.wire()
        self.save({"port": PORTS[0]})
        self.apply(["s", "--egress", "--strict"])
        self.assertEqual([self.reaches_vault(client) for client in (BOX, desk, neighbour)], [True] * 3)

    def test_it_covers_a_container_that_is_listed_or_has_called_or_is_masqueraded(self) -> None:
        self.save({"port": PORTS[0]}, {"port": PORTS[0], "address": BOX})
        self.apply(["s", "--egress"])
        self.assertFalse(self.reaches_vault(BOX))
        self.save({"port": PORTS[0]}, unlisted_sources=[{"host": "h1", "address": BOX, "to": "s"}])
        self.apply(["s", "--egress"])
        self.assertFalse(self.reaches_vault(BOX))
        self.save({"port": PORTS[0]})
        self.apply(["s", "--egress"])
        self.masquerade()
        self.assertFalse(self.reaches_vault(BOX))
        self.assertTrue(self.lab.passes(Call(BOX, VAULT, PORTS[0], False)))

    def test_a_hosts_own_container_is_not_taken_for_another_hosts(self) -> None:
        own, on_link, routed = HOSTS["h1"][0], UNLISTED["h2"][0], "172.19.0.2"
        self.save({"port": PORTS[0]})
        found = json.loads((self.folder / "map.json").read_text())
        found["catalog"]["services"][1]["listeners"] = [
            {"address": address, "port": PORTS[1]} for address in (BOX, on_link, routed)]
        (self.folder / "map.json").write_text(json.dumps(found))
        self.lab.run("h1", f"ip route add {routed} via {VAULT}")
        for host, hook, dialed, target in (("h1", "output", own, BOX), ("h2", "prerouting", routed, VAULT)):
            self.lab.run(host, "nft -f -", f"""table ip nat {{ chain c {{ type nat hook {hook} priority -100
                ip daddr {dialed} dnat to {target}; }}; }}""")

        def arrivals() -> list[bool]:
            ways = (own, BOX), (BOX, BOX), (on_link, on_link), (routed, VAULT)
            return [self.lab.arrives(Call(own, dialed, PORTS[1], False), at) for dialed, at in ways]

        self.assertEqual(arrivals(), [True] * 4)
        self.apply(["s", "--egress"])
        self.assertEqual(arrivals(), [True, True, False, False])
        compared = self.answer("s", "--egress", f"--against={self.list_rules()}")
        self.assertEqual(compared["comparison"]["changes"], [])

    def test_named_links_are_covered_and_no_others(self) -> None:
        desk, _ = self.wire()
        self.save({"port": PORTS[0]})
        self.apply(["s", "--egress", "--container-link=to-b*"])
        self.assertEqual([self.reaches_vault(client) for client in (BOX, desk)], [False, True])
        self.masquerade()
        self.assertEqual([self.reaches_vault(client) for client in (BOX, desk)], [False, True])


class OneFileTest(EgressRulesTest):
    one_file = True


if __name__ == "__main__":
    unittest.main()

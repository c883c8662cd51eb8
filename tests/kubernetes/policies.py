"""Which pods may call which, by the API server's NetworkPolicies. It shares nothing with their writer."""

from dataclasses import dataclass
from ipaddress import ip_address, ip_network
from typing import Any

Object = dict[str, Any]


def matches(selector: Object, thing: Object) -> bool:
    labels = thing["metadata"].get("labels", {})

    def holds(expression: Object) -> bool:
        present = expression["key"] in labels
        among = labels.get(expression["key"]) in expression.get("values", [])
        outcomes = {"In": among, "NotIn": not among, "Exists": present, "DoesNotExist": not present}
        return outcomes[expression["operator"]]

    return selector.get("matchLabels", {}).items() <= labels.items() and all(
        map(holds, selector.get("matchExpressions", []))
    )


def opens(entry: Object, server: Object, port: int, protocol: str) -> bool:
    if entry.get("protocol", "TCP") != protocol:
        return False
    first = entry.get("port", port)
    if isinstance(first, str):
        declared = [one for container in server["spec"]["containers"] for one in container.get("ports", [])]
        return any(one.get("name") == first and one["containerPort"] == port for one in declared)
    return bool(first <= port <= entry.get("endPort", first))


@dataclass
class Policies:
    """Each list is the `items` of `kubectl get KIND --all-namespaces -o json`."""

    policies: list[Object]
    namespaces: list[Object]

    def allow(self, client: Object, server: Object, port: int, protocol: str = "TCP") -> bool:
        def passes(pod: Object, direction: str, peers: str, peer: Object) -> bool:
            isolating = [
                policy
                for policy in self.policies
                if policy["metadata"]["namespace"] == pod["metadata"]["namespace"]
                and direction in policy["spec"]["policyTypes"]
                and matches(policy["spec"]["podSelector"], pod)
            ]
            return not isolating or any(
                (not rule.get(peers) or any(self._names(entry, pod, peer) for entry in rule[peers]))
                and (not rule.get("ports") or any(opens(p, server, port, protocol) for p in rule["ports"]))
                for policy in isolating
                for rule in policy["spec"].get(direction.lower(), [])
            )

        return passes(client, "Egress", "to", server) and passes(server, "Ingress", "from", client)

    def _names(self, entry: Object, guarded: Object, peer: Object) -> bool:
        if block := entry.get("ipBlock"):
            address = ip_address(peer["status"]["podIP"])
            excepted = any(address in ip_network(hole) for hole in block.get("except", []))
            return address in ip_network(block["cidr"]) and not excepted
        space = peer["metadata"]["namespace"]
        if "namespaceSelector" in entry:
            namespace = next(one for one in self.namespaces if one["metadata"]["name"] == space)
            near = matches(entry["namespaceSelector"], namespace)
        else:
            near = space == guarded["metadata"]["namespace"]
        return near and not peer["spec"].get("hostNetwork") and matches(entry.get("podSelector", {}), peer)

"""What is known of an estate without running it: where each service runs, whom it calls, and who waits."""

import json
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from itertools import takewhile
from pathlib import Path
from typing import Any

SOURCE = Path(__file__).resolve().parent
USERS_HOST = "outside"
# The probability that a mesh file gives a name lookup that is made only when a pool opens a connection.
ON_RECONNECT = 0.001
# Less work after a reply, or more requests than this, are not worth naming as an obstacle.
LONG_WORK_MS = 2
FEW_REQUESTS_PER_S = 5

Pair = tuple[str, str]


def listed(pairs: set[Pair]) -> list[str]:
    return [" -> ".join(pair) for pair in sorted(pairs)]


def calls_in(steps: list[Any]) -> list[Any]:
    return [call for step in steps for call in step.get("calls", [])]


def callee_of(call: Any) -> str:
    return str(call["to"].split("/")[0])


def is_awaited(call: Any) -> bool:
    return bool(call.get("wait", True)) and call.get("probability") != ON_RECONNECT


@dataclass(frozen=True)
class Description:
    """A mesh file, and what such a file can't say."""

    name: str
    file: Path
    entry: str  # the service that the users call
    tiers: dict[str, list[str]]  # each needs the one before it when it starts
    # How the catalog names each service that has no port. The mesh file gives it a port that is not used.
    programs: dict[str, dict[str, str]]
    # The queue of each consumer. The mesh file has the queue call the consumer: see as_in_the_mesh_file.
    queues: dict[str, str]
    plain_hosts: list[str] = field(default_factory=list)  # their programs all run in one cgroup

    @property
    def domain(self) -> str:
        return f"{self.name}.test"

    @property
    def installed(self) -> Path:
        return Path("/var/lib", self.name)

    @property
    def certificate(self) -> Path:
        return self.installed / "tls.pem"

    @property
    def key(self) -> Path:
        return self.installed / "tls.key"

    @cached_property
    def mesh(self) -> Any:
        return json.loads(self.file.read_text())

    @cached_property
    def services(self) -> dict[str, Any]:
        return {service["name"]: service for service in self.mesh["services"]}

    @cached_property
    def calls(self) -> set[Pair]:
        """The calls that one service makes to another for its requests."""
        return {
            pair
            for pair, call in self.configured_calls()
            if call.get("probability") != ON_RECONNECT and pair[0] != pair[1]
        }

    @cached_property
    def waiting(self) -> dict[Pair, list[str]]:
        """Each pair whose first service waits for the second, with the obstacles on its easiest chain."""
        easiest: dict[Pair, list[str]] = {}
        for name, service in self.services.items():
            chains = [chain for endpoint in service["endpoints"] for chain in self._chains(name, endpoint)]
            own = []
            if name in self.queues:
                chains.append((self.queues[name], []))
                own = [f"{name} is a consumer"]
            elif name in self.programs:
                own = [f"{name} answers over a Unix socket"]
            for callee, obstacles in sorted(chains, key=lambda chain: len(chain[1])):
                if callee != name:
                    easiest.setdefault((name, callee), own + obstacles + list(self._obstacles_at(callee)))
        return easiest

    def obstacles_of(self, caller: str, callee: str) -> set[str]:
        """Those of one awaited call, in any of the caller's endpoints."""
        found = set(self._obstacles_at(callee))
        for endpoint in self.services[caller]["endpoints"].values():
            steps = list(takewhile(lambda step: "reply" not in step, endpoint))
            for number, step in enumerate(steps):
                for call in filter(is_awaited, calls_in([step])):
                    if callee_of(call) == callee:
                        found.update(self._obstacles(caller, call, steps[number:]))
        if self.queues.get(caller) == callee:
            found.add(f"{caller} is a consumer of {callee}")
        return found

    def as_in_the_mesh_file(self, pair: Pair) -> Pair:
        """Turns a call between a queue and its consumer around. It is its own inverse."""
        first, second = pair
        return (
            (second, first) if self.queues.get(first) == second or self.queues.get(second) == first else pair
        )

    def configured_calls(self) -> Iterator[tuple[Pair, Any]]:
        for name, service in self.services.items():
            for steps in service["endpoints"].values():
                for call in calls_in(steps):
                    yield self.as_in_the_mesh_file((name, callee_of(call))), call

    def catalog(self, addresses: dict[str, str]) -> dict[str, Any]:
        """All that Ripplemap is told."""
        services: list[dict[str, Any]] = []
        for tier, names in self.tiers.items():
            for name in names:
                services.append(
                    {"name": name, "hosts": self.services[name]["hosts"], "labels": {"tier": tier}}
                )
                services[-1].update(self.programs.get(name) or {"port": self.services[name]["port"]})
        hosts = sorted({host for service in services for host in service["hosts"]})
        site = self.mesh["sites"][0]
        return {
            "hosts": [{"name": host, "site": site, "addresses": [addresses[host]]} for host in hosts],
            "services": services,
        }

    @cached_property
    def _requests_per_s(self) -> Counter[str]:
        rates: Counter[str] = Counter()
        pending = [(client["steps"], client["rate"]) for client in self.mesh["clients"]]
        for steps, rate in pending:
            for call in calls_in(steps):
                callee, endpoint = call["to"].split("/")
                called = rate * call.get("probability", 1) * call.get("count", 1)
                rates[callee] += called
                pending.append((self.services[callee]["endpoints"][endpoint], called))
        return rates

    def _obstacles_at(self, last: str) -> Iterator[str]:
        if (rate := self._requests_per_s[last]) < FEW_REQUESTS_PER_S:
            yield f"{last} gets {rate:.2g} requests a second"
        if any(pair == (last, last) for pair, _ in self.configured_calls()):
            yield f"{last} calls itself"

    def _chains(self, name: str, endpoint: str) -> Iterator[tuple[str, list[str]]]:
        """Yields the end of each chain of awaited calls from this endpoint, with the obstacles on the way."""
        steps = list(takewhile(lambda step: "reply" not in step, self.services[name]["endpoints"][endpoint]))
        for number, step in enumerate(steps):
            for call in filter(is_awaited, calls_in([step])):
                obstacles = list(self._obstacles(name, call, steps[number:]))
                yield callee_of(call), obstacles
                for last, further in self._chains(*call["to"].split("/")):
                    yield last, obstacles + further

    def _obstacles(self, caller: str, call: Any, steps: list[Any]) -> Iterator[str]:
        """`steps` go from the one that makes the call to the caller's answer."""
        callee = callee_of(call)
        if callee == caller:
            yield f"{caller} calls itself"
        if callee in self.programs:
            yield f"{caller} calls {callee} over a Unix socket"
        elif not call.get("reuse"):
            handshake = " and a handshake" if self.services[callee].get("handshake_turns") else ""
            yield f"{caller} needs a new connection{handshake} to call {callee}"
        if "probability" in call:
            yield f"{caller} calls {callee} for {call['probability']:.0%} of requests"
        if sum(map(is_awaited, steps[0]["calls"])) > 1:
            yield f"{caller} calls {callee} in parallel with another"
        if any(map(is_awaited, calls_in(steps[1:]))):
            yield f"{caller} makes more calls after {callee}'s reply"
        if (work_ms := sum(step["work"]["median_ms"] for step in steps if "work" in step)) >= LONG_WORK_MS:
            yield f"{caller} works for {work_ms:g} ms after {callee}'s reply"

"""A short notation for mesh files. docs/internals/mesh.md explains the fields."""

import json
from typing import Any

Json = dict[str, Any]

FIRST_PORT = 8001
EDGE_HOSTS = 4
USUAL_RATE = 40.0
REPLY: Json = {"reply": True}
SIGNALS: list[Json] = [
    {"name": "rush", "kind": "bursts", "mean_on_s": 0.5, "mean_off_s": 3, "gain": 4},
    {"name": "flicker", "kind": "bursts", "mean_on_s": 0.004, "mean_off_s": 0.1, "gain": 50},
    {"name": "hum", "kind": "sine", "period_s": 0.008, "depth": 1},
    {"name": "tide", "kind": "sine", "period_s": 5, "depth": 0.9},
]
SHIFTS: Json = {"name": "shifts", "kind": "bursts", "mean_on_s": 1200, "mean_off_s": 3600, "gain": 50000}


def work(median_ms: float, sigma: float = 0.3) -> Json:
    return {"work": {"median_ms": median_ms, "sigma": sigma}}


def batch(period_ms: float) -> Json:
    return {"batch_ms": period_ms}


def to(target: str, **fields: Any) -> Json:
    """A call to "service" or "service/endpoint" of the same scene."""
    return {"to": target if "/" in target else f"{target}/main", **fields}


def together(*calls: Json) -> Json:
    return {"calls": list(calls)}


def call(target: str, **fields: Any) -> Json:
    return together(to(target, **fields))


class Mesh:
    """A mesh file in the making: scenes that share only the hosts that users come from."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.hosts: dict[str, Json] = {}
        self.services: list[Json] = []
        self.clients: list[Json] = []
        self.scenes = 0

    def scene(self, name: str) -> "Scene":
        self.scenes += 1
        return Scene(self, name, edge=f"edge{self.scenes % EDGE_HOSTS}")

    def host(self, name: str) -> Json:
        return self.hosts.setdefault(name, {"name": name, "site": "east"})

    def text(self) -> str:
        """The file, with one host, service or client a line."""
        sites = sorted({host["site"] for host in self.hosts.values()})
        used = {client.get("signal") for client in self.clients}
        lists = {
            "links": [{"between": sites, "round_trip_ms": 12}] if len(sites) == 2 else [],
            "hosts": list(self.hosts.values()),
            "signals": [signal for signal in (*SIGNALS, SHIFTS) if signal["name"] in used],
            "services": self.services,
            "clients": self.clients,
        }
        members = [f'"format": 1, "name": {json.dumps(self.name)}, "sites": {json.dumps(sites)}']
        for key, items in lists.items():
            if items:
                lines = ",\n    ".join(json.dumps(item) for item in items)
                members.append(f'"{key}": [\n    {lines}\n  ]')
        return "{\n  " + ",\n  ".join(members) + "\n}\n"


class Scene:
    """Some hosts, services and clients whose names all start with the scene's.

    `on` lists the scene's hosts by digit: "12" means its first and its second.
    """

    def __init__(self, mesh: Mesh, name: str, edge: str) -> None:
        self._mesh = mesh
        self._name = name
        self._edge = edge

    def host(self, digit: str, **fields: Any) -> None:
        self._mesh.host(self._qualify(digit)).update(fields)

    def service(
        self,
        name: str,
        on: str,
        *steps: Json,
        endpoints: Json | None = None,
        instant: bool = False,
        **fields: Any,
    ) -> None:
        """Every endpoint starts with a little work, unless `instant`. `steps` make up the endpoint "main"."""
        start = [] if instant else [work(0.3)]
        every = {"main": steps} if endpoints is None else endpoints
        self._mesh.services.append(
            {
                "name": self._qualify(name),
                "port": FIRST_PORT + len(self._mesh.services),
                "hosts": self._hosts(on),
                **self._in_process(fields),
                "endpoints": {key: self._steps([*start, *rest]) for key, rest in every.items()},
            }
        )

    def client(self, *steps: Json, on: str = "", **fields: Any) -> None:
        """Runs on an edge host unless `on` is given."""
        pace: Json = {"arrivals": "closed"} if "users" in fields else {"rate": USUAL_RATE}
        self._mesh.clients.append(
            {
                "name": self._qualify(f"client{len(self._mesh.clients)}"),
                "hosts": self._hosts(on) or [self._mesh.host(self._edge)["name"]],
                **(pace | self._in_process(fields)),
                "steps": self._steps(list(steps)),
            }
        )

    def _qualify(self, name: str) -> str:
        return f"{self._name}-{name}"

    def _in_process(self, fields: Json) -> Json:
        return fields | {"process": self._qualify(fields["process"])} if "process" in fields else fields

    def _hosts(self, digits: str) -> list[str]:
        return [self._mesh.host(self._qualify(digit))["name"] for digit in digits]

    def _steps(self, steps: list[Json]) -> list[Json]:
        return [
            together(*(each | {"to": self._qualify(each["to"])} for each in step["calls"]))
            if "calls" in step
            else step
            for step in steps
        ]


def crowd(s: Scene, on: str) -> None:
    """Busy bystanders, any of which could own a pool."""
    for i in range(5):
        s.client(call(f"idler{i}"), rate=20)
        s.service(f"idler{i}", on, work(60))

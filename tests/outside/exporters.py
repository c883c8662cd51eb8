"""Flow exporters whose records are numbered. IPFIX and NetFlow v5 are encoded without Ripplemap's code."""
import http.client
import json
import random
import re
import socket
import struct
import time
from dataclasses import dataclass
from typing import TYPE_CHECKING

import yaml

if TYPE_CHECKING:
    from cluster import Cluster

PORT, SERVED_PORT = 4739, 7000
IN_MESSAGE = 4  # records
DELAY = 10  # seconds
WITHHELD = 0.01  # the share of messages that are not sent, as if the network had lost them
FIRST_PORT, PORTS = 40000, 20000  # a record's number is in its client's address and port
BOOTED_MS = int(time.time() * 1000) - 3_600_000
# Addresses, ports, protocol, TCP flags, packets, bytes, start and end.
FIELDS = (8, 4, 12, 4, 7, 2, 11, 2, 4, 1, 6, 1, 2, 4, 1, 4, 152, 8, 153, 8)
WHOLE_CONNECTION = 0x1B  # SYN, ACK, PSH and FIN


def ends(number: int, server: str) -> tuple[bytes, bytes, int, int]:
    client = bytes([10, 98, 0, 1 + number // PORTS])
    return client, socket.inet_aton(server), FIRST_PORT + number % PORTS, SERVED_PORT


def ipfix(first: int, server: str, ms: int) -> bytes:
    template = struct.pack(f">{4 + len(FIELDS)}H", 2, 8 + 2 * len(FIELDS), 256, len(FIELDS) // 2, *FIELDS)
    records = b"".join(
        struct.pack(">4s4sHHBBIIQQ", *ends(n, server), 6, WHOLE_CONNECTION, 5, 600, ms - 500, ms - 400)
        for n in range(first, first + IN_MESSAGE)
    )
    sets = template + struct.pack(">HH", 256, 4 + len(records)) + records
    return struct.pack(">HHIII", 10, 16 + len(sets), ms // 1000, first, 1) + sets


def netflow5(first: int, server: str, ms: int) -> bytes:
    up = ms - BOOTED_MS
    message = struct.pack(">HHIIII4x", 5, IN_MESSAGE, up, ms // 1000, ms % 1000 * 10**6, first)
    for n in range(first, first + IN_MESSAGE):
        client, to, *ports = ends(n, server)
        message += struct.pack(
            ">4s4s8xIIIIHHxBB9x", client, to, 5, 600, up - 500, up - 400, *ports, WHOLE_CONNECTION, 6
        )
    return message


@dataclass
class Exporter:
    host: str
    site: str
    address: str
    places: list[int]  # of its collectors among the site's
    is_ipfix: bool
    sent: int = 0


def plan_exporters(sites: dict[str, int]) -> list[Exporter]:
    """Each collector has one of its own, and one in each site exports to two."""
    return [
        Exporter(f"exporter-{site}-{i}", site, f"10.{n}.7.{i + 1}", places, (n + i) % 2 == 0)
        for site, n in sites.items()
        for i, places in enumerate(([0], [1], [2], [0, 1]))
    ]


def list_exporter(cluster: "Cluster", collector: str, **fields: object) -> None:
    config = yaml.safe_load(open(path := f"cl/nodes/{collector}/config.yaml"))
    blank = {"listen": f"{cluster.nodes[collector]['address']}:{PORT}", "exporters": []}
    listed = config["collector"].setdefault("flow_exports", blank)["exporters"]
    listed.append(fields | {"delay_seconds": DELAY})
    yaml.safe_dump(config, open(path, "w"))


class Exporters:
    """Made before the collectors start, since it writes their configs. Its sockets are on the router."""

    def __init__(self, cluster: "Cluster", exporters: list[Exporter]) -> None:
        self.cluster, self.exporters, self.listening, self.sockets = cluster, exporters, set(), {}
        self.targets = {e.host: [cluster.role("collector", e.site)[p] for p in e.places] for e in exporters}
        for e in exporters:
            self.sockets[e.host] = socket.socket(type=socket.SOCK_DGRAM)
            self.sockets[e.host].bind((e.address, 0))
            cluster.log("exporter", host=e.host, address=e.address, collectors=self.targets[e.host])
            for name in self.targets[e.host]:
                list_exporter(cluster, name, address=e.address)

    def listener(self, name: str) -> int | None:
        """The process of this collector, once it has opened its port."""
        process = self.cluster.procs.get(name)
        try:
            if process and process.pid not in self.listening:
                if f":{PORT:04X} " not in open(f"/proc/{process.pid}/net/udp6").read():
                    return None
                self.listening.add(process.pid)
        except OSError:
            return None
        return process and process.pid

    def send(self) -> None:
        for e in (e for e in self.exporters if e.site not in self.cluster.closed_sites):
            message = (ipfix if e.is_ipfix else netflow5)(e.sent, e.address, int(time.time() * 1000))
            copies = [
                (name, self.listener(name), random.random() < WITHHELD) for name in self.targets[e.host]
            ]
            for name, _, withheld in copies:
                if not withheld:
                    self.sockets[e.host].sendto(message, (self.cluster.nodes[name]["address"], PORT))
            self.cluster.log("export", host=e.host, first=e.sent, copies=copies)
            e.sent += IN_MESSAGE

    def read_drops(self, name: str) -> None:
        node, process, began = self.cluster.nodes[name], self.listener(name), time.time()
        try:
            link = http.client.HTTPConnection(node["address"], node["port"] + 1, timeout=1)
            link.request("GET", "/metrics")
            text = link.getresponse().read().decode()
        except (OSError, http.client.HTTPException):
            return
        if process and process == self.listener(name):
            found = re.findall(r"^ripplemap_export_dropped_records_total\{(.*)\} (\S+)$", text, re.MULTILINE)
            counts = {labels: float(count) for labels, count in found if float(count)}
            self.cluster.log("drops", node=name, process=process, began=began, counts=counts)


def number_of(text: str) -> tuple[str, int]:
    """The host and number of a record, from its line in the answer to a query."""
    record = json.loads(text)
    return record["host"], (int(record["src"].split(".")[3]) - 1) * PORTS + record["src_port"] - FIRST_PORT

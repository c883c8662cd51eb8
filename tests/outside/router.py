"""A router's exporter for the host that has no agent. It reads the connections from the traffic's log."""
import socket
import struct
import time
from typing import TYPE_CHECKING

import numpy as np

from exporters import PORT, list_exporter
from history import ROW

if TYPE_CHECKING:
    from cluster import Cluster

AGENTLESS, AGENTLESS_ADDRESS, ROUTER = "east4", "10.1.8.5", "10.1.7.9"
# Addresses, ports, protocol, TCP flags, packets, bytes, and the start and end in microseconds.
FIELDS = (8, 4, 12, 4, 7, 2, 11, 2, 4, 1, 6, 1, 2, 4, 1, 4, 154, 8, 155, 8)
TEMPLATE = struct.pack(f">{4 + len(FIELDS)}H", 2, 8 + 2 * len(FIELDS), 256, len(FIELDS) // 2, *FIELDS)
FIN, SYN, ACK_AND_PUSH = 1, 2, 0x18
IN_MESSAGE = 30  # records


def ntp(us: int) -> int:
    return ((us + 2_208_988_800 * 10**6) << 32) // 10**6


def record(src: int, dst: int, sport: int, port: int, flags: int, start: int, end: int) -> bytes:
    return struct.pack(">IIHHBBIIQQ", src, dst, sport, port, 6, flags, 4, 240, ntp(start), ntp(end))


def message(first: int, records: list[bytes]) -> bytes:
    sets = TEMPLATE + struct.pack(">HH", 256, 4 + sum(map(len, records))) + b"".join(records)
    return struct.pack(">HHIII", 10, 16 + len(sets), int(time.time()), first % 2**32, 1) + sets


def number(address: str) -> int:
    return int.from_bytes(socket.inet_aton(address), "big")


class Router:
    def __init__(self, cluster: "Cluster") -> None:
        self.rows_read = self.sent = 0
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((ROUTER, 0))
        names = cluster.role("collector", "east")[1:]
        self.targets = [(cluster.nodes[name]["address"], PORT) for name in names]
        for name in names:
            list_exporter(cluster, name, address=ROUTER, hosts=[AGENTLESS])

    def send(self) -> None:
        rows, records = np.fromfile("calls/rows", ROW, offset=self.rows_read * ROW.itemsize), []
        self.rows_read += len(rows)
        seen = (rows["src"] == number(AGENTLESS_ADDRESS)) | (rows["dst"] == number(AGENTLESS_ADDRESS))
        for r in (dict(zip(ROW.names, row)) for row in rows[seen & (rows["ok"] == 1)].tolist()):
            flags = ACK_AND_PUSH | SYN * r["opened"] | FIN * (r["how"] == ord("n"))
            records += [
                record(r["src"], r["dst"], r["sport"], r["port"], flags, r["start"], r["replied"]),
                record(r["dst"], r["src"], r["port"], r["sport"], flags, r["sent"], r["replied"]),
            ]
        for i in range(0, len(records), IN_MESSAGE):
            for target in self.targets:
                self.socket.sendto(message(self.sent + i, records[i:i + IN_MESSAGE]), target)
        self.sent += len(records)

"""Delays chosen packets on a host. It uses netfilter's queue, since some kernels have no netem.

`delay.py MILLISECONDS` serves the queue of the network namespace that it runs in.
"""

import select
import socket
import struct
import sys
import time
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from network import Network
from sandbox import retry

NETLINK_NETFILTER = 12
QUEUE_SUBSYSTEM = 3 << 8
PACKET, VERDICT, CONFIG = range(3)
PACKET_HEADER = 1
VERDICT_HEADER = 2
COMMAND, PARAMETERS, LENGTH = 1, 2, 3
BIND = COPY_METADATA = ACCEPT = REQUEST = 1
SO_RCVBUFFORCE = 33

# A host, a chain of its table `mangle`, and what iptables matches there.
Rule = tuple[str, str, Sequence[object]]


@contextmanager
def delayed(network: Network, rules: Sequence[Rule], milliseconds: float) -> Iterator[None]:
    def require_queue(host: str) -> None:
        if not network.run(host, "cat", "/proc/net/netfilter/nfnetlink_queue"):
            raise RuntimeError(f"nothing serves the queue of {host}")

    with ExitStack() as undo:
        for host in {rule[0] for rule in rules}:
            server = network.start(host, "delay", sys.executable, "-B", Path(__file__), milliseconds)
            undo.callback(server.wait)
            undo.callback(server.kill)
            undo.callback(time.sleep, 0.1 + milliseconds / 1000)  # or queued packets would be lost
            retry(lambda: require_queue(host))
        for host, chain, matches in rules:
            rule = [chain, *matches, "-j", "NFQUEUE"]
            network.run(host, "iptables", "-t", "mangle", "-A", *rule)
            undo.callback(network.run, host, "iptables", "-t", "mangle", "-D", *rule)
        yield


def message(kind: int, attribute: int, value: bytes) -> bytes:
    body = bytes(4) + struct.pack("HH", 4 + len(value), attribute) + value + bytes(-len(value) % 4)
    return struct.pack("IHHII", 16 + len(body), QUEUE_SUBSYSTEM | kind, REQUEST, 0, 0) + body


def serve(seconds: float) -> None:
    queue = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
    queue.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 26)
    queue.send(message(CONFIG, COMMAND, struct.pack("Bxxx", BIND)))
    queue.send(message(CONFIG, PARAMETERS, struct.pack(">IB", 0, COPY_METADATA)))
    queue.send(message(CONFIG, LENGTH, struct.pack(">I", 1 << 16)))
    held: deque[tuple[float, bytes]] = deque()
    while True:
        while held and held[0][0] <= time.monotonic():
            queue.send(message(VERDICT, VERDICT_HEADER, struct.pack(">I", ACCEPT) + held.popleft()[1]))
        if select.select([queue], [], [], max(held[0][0] - time.monotonic(), 0) if held else None)[0]:
            packet = queue.recv(4096)
            if struct.unpack_from("4xH16xH", packet) == (QUEUE_SUBSYSTEM | PACKET, PACKET_HEADER):
                held.append((time.monotonic() + seconds, packet[24:28]))


if __name__ == "__main__":
    serve(float(sys.argv[1]) / 1000)

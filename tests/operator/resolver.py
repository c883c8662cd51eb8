"""A DNS server on loopback that knows a few reverse names."""

import contextlib
import socketserver
import struct
import threading
from collections.abc import Iterator
from ipaddress import ip_address

HEADER_BYTES = 12
FOUND, FAILURE, NO_SUCH_NAME = 0x8180, 0x8182, 0x8183
THE_QUESTION, PTR, INTERNET = 0xC00C, 12, 1


def encode(name: str) -> bytes:
    return b"".join(bytes([len(label)]) + label.encode() for label in [*name.split("."), ""])


@contextlib.contextmanager
def serve_names(names: dict[str, str], otherwise: int = NO_SUCH_NAME) -> Iterator[tuple[str, list[bytes]]]:
    """Yields its ADDRESS:PORT, and a list to which it adds each question."""
    known = {encode(ip_address(address).reverse_pointer): encode(name) for address, name in names.items()}
    asked: list[bytes] = []

    class Handler(socketserver.DatagramRequestHandler):
        def handle(self) -> None:
            query = self.rfile.read()
            end = query.index(0, HEADER_BYTES) + 1
            asked.append(query[HEADER_BYTES:end])
            name = known.get(asked[-1])
            header = struct.pack("!5H", FOUND if name else otherwise, 1, bool(name), 0, 0)
            self.wfile.write(query[:2] + header + asked[-1] + struct.pack("!2H", PTR, INTERNET))
            if name:
                self.wfile.write(struct.pack("!3HIH", THE_QUESTION, PTR, INTERNET, 60, len(name)) + name)

    with socketserver.UDPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}", asked
        finally:
            server.shutdown()

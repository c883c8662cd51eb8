"""An estate's users, who arrive at random. Prints a CSV row for each request.

Each makes a new TLS connection, unless the mesh file has that client reuse one.
"""

import asyncio
import json
import random
import ssl
import sys
import time
from collections import deque
from pathlib import Path
from typing import Any

from description import USERS_HOST, calls_in

ITEMS = 1000
TIMEOUT_S = 30


class Users:
    def __init__(self, domain: str, certificate: str, address: str) -> None:
        self._domain = domain
        self._address = address
        self._tls = ssl.create_default_context(cafile=certificate)
        self._idle: deque[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = deque()

    async def browse(self, clients: list[Any], load: float) -> None:
        rates = [client["rate"] for client in clients]
        async with asyncio.TaskGroup() as visits:
            while True:
                await asyncio.sleep(random.expovariate(load * sum(rates)))
                visits.create_task(self._visit(calls_in(random.choices(clients, rates)[0]["steps"])[0]))

    async def _visit(self, call: Any) -> None:
        page = call["to"].split("/")[1]
        start = time.time()
        try:
            fetch = self._fetch(f"/{page}/{random.randint(1, ITEMS)}", keep_alive="reuse" in call)
            response = await asyncio.wait_for(fetch, TIMEOUT_S)
        except (OSError, EOFError):
            response = b""
        answered = response.startswith(b"HTTP/1.1 200")
        print(f"{start:.6f},{page},{time.time() - start:.6f},{answered:d}", flush=True)

    async def _fetch(self, path: str, keep_alive: bool) -> bytes:
        if keep_alive and self._idle:
            reader, writer = self._idle.popleft()
        else:
            tls = {"ssl": self._tls, "server_hostname": self._domain}
            reader, writer = await asyncio.open_connection(self._address, 443, **tls)
        connection = "keep-alive" if keep_alive else "close"
        writer.write(
            f"GET {path} HTTP/1.1\r\nHost: {self._domain}\r\nConnection: {connection}\r\n\r\n".encode()
        )
        if not keep_alive:
            response = await reader.read()
            writer.close()
            return response
        head = await reader.readuntil(b"\r\n\r\n")
        await reader.readexactly(int(head.lower().partition(b"content-length:")[2].split()[0]))
        self._idle.append((reader, writer))
        return head


def main(mesh_file: str, domain: str, certificate: str, address: str, load: str) -> None:
    mesh = json.loads(Path(mesh_file).read_text())
    clients = [client for client in mesh["clients"] if USERS_HOST in client["hosts"]]
    asyncio.run(Users(domain, certificate, address).browse(clients, float(load)))


if __name__ == "__main__":
    main(*sys.argv[1:])

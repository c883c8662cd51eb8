"""A service's clients, its callees and its queue, in one loop that notes the true name of each message."""

import asyncio
import contextlib
import random
import socket
import ssl
import struct
import time
from dataclasses import dataclass, field

from scenes import Cell

CERTIFICATE = "/run/tls.pem"
HOST, SERVICE_PORT, QUEUE_PORT = "127.0.0.1", 8000, 9005
TIMEOUT_S = 20
TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_QUEUE_SEQ, RECEIVE_QUEUE, SEND_QUEUE, END_REPAIR = 19, 20, 21, 1, 2, -1
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass
class Truth:
    replies: list[tuple[int, str, int]] = field(default_factory=list)  # name, callee, request
    answers: dict[int, tuple[int, int]] = field(default_factory=dict)  # by request: its range of names


def next_name(writer: asyncio.StreamWriter, queue: int) -> int:
    end = writer.get_extra_info("socket")
    end.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    end.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR_QUEUE, queue)
    name: int = struct.unpack("I", end.getsockopt(socket.IPPROTO_TCP, TCP_QUEUE_SEQ, 4))[0]
    end.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, END_REPAIR)
    return name


class Driver:
    def __init__(
        self, reached_by: str, cell: Cell, host: str = HOST, port: int = SERVICE_PORT, b_port: int = 9001
    ) -> None:
        self.reached_by, self.cell = reached_by, cell
        self.host, self.port, self.b_port = host, port, b_port
        self.jobs: dict[int, float] = {}  # when each request's job at C ends
        self.truth = Truth()
        self.count = 0
        self.idle: asyncio.LifoQueue[Connection] = asyncio.LifoQueue()
        self.trust = ssl.create_default_context(cafile=CERTIFICATE) if reached_by == "tls" else None

    async def listen_plainly(self) -> None:
        for index in range(4):
            await asyncio.start_server(self.reply, self.host, self.b_port + index)

    async def listen(self) -> None:
        await self.listen_plainly()
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(CERTIFICATE)
        for index in range(4):
            await asyncio.start_server(self.reply, HOST, 9011 + index, ssl=tls)
        await asyncio.start_server(lambda *ends: self.idle.put_nowait(ends), HOST, QUEUE_PORT)

    def latency(self, callee: str, request: int) -> float:
        """In the mode "job", a request's first call to C starts a job, and its second waits for that."""
        latency = random.uniform(*(self.cell.c_ms if callee == "C" else self.cell.b_ms)) / 1000
        if callee != "C" or self.cell.mode != "job":
            return latency
        if request in self.jobs:
            return self.jobs.pop(request) - time.monotonic()
        self.jobs[request] = time.monotonic() + latency
        return 0.001

    async def reply(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        callee = "BCFG"[writer.get_extra_info("sockname")[1] % 10 - 1]
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            while call := await reader.readuntil(b"\r\n\r\n"):
                request = int(call.split()[1].rpartition(b"/")[2])
                await asyncio.sleep(self.latency(callee, request))
                if writer.is_closing():
                    return
                self.truth.replies.append((next_name(writer, SEND_QUEUE), callee, request))
                head = b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\n"
                head += b"Connection: close\r\n" if self.cell.closes else b""
                writer.write(head + (b"\r\n" if call.startswith(b"HEAD") else b"\r\ndone"))
                if self.cell.closes:
                    return

    async def ask(self) -> None:
        self.count += 1
        number, cell = self.count, self.cell
        if self.reached_by != "queue" and (self.idle.empty() or cell.closes):
            reader, writer = await asyncio.open_connection(self.host, self.port, ssl=self.trust)
        else:
            reader, writer = await self.idle.get()
        us = max(0, round(cell.work_ms * 1000 * random.gauss(1, 0.1)))
        first = next_name(writer, RECEIVE_QUEUE)
        writer.write(f"GET /{cell.mode}/{us}/{number} HTTP/1.1\r\nHost: lab\r\n\r\n".encode())
        head = await reader.readuntil(b"done")
        if b"chunked" in head:
            await reader.readuntil(b"0\r\n\r\n")
        self.truth.answers[number] = (first, next_name(writer, RECEIVE_QUEUE))
        if cell.closes or b"Connection: close" in head:
            writer.close()
        else:
            self.idle.put_nowait((reader, writer))

    async def ask_patiently(self) -> None:
        with contextlib.suppress(OSError, EOFError):  # the server may have closed an idle connection
            await asyncio.wait_for(self.ask(), TIMEOUT_S)

    async def play(self, cell: Cell, requests: int) -> Truth:
        self.cell, self.truth = cell, Truth()
        asked = []
        for _ in range(requests):
            asked.append(asyncio.create_task(self.ask_patiently()))
            if cell.mode in ("single", "hidden"):
                await asked[-1]
            await asyncio.sleep(random.expovariate(cell.rate))
        await asyncio.gather(*asked)
        await asyncio.sleep(0.1)
        return self.truth

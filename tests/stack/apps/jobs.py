"""`jobs.py ROLE HOST PORT [NUMBERS]` posts jobs, hands them out or does them, for waiting_scene.py."""

import http.client
import http.server
import queue
import random
import socket
import sys
import threading
import time
from collections.abc import Callable

import redis  # type: ignore[import]

WORK_S = 0.003
POLL_S = 0.05
SLOW_QUERY = "local sum = 0 for i = 1, 300000 do sum = sum + i end return sum"


def repeat(mean_gap_s: float, action: Callable[[], object]) -> None:
    """In a thread of its own."""

    def loop() -> None:
        while True:
            action()
            time.sleep(random.uniform(0.2, 1.8) * mean_gap_s)

    threading.Thread(target=loop).start()


class Nats:
    def __init__(self, host: str, port: int, subject: str) -> None:
        self._socket = socket.create_connection((host, port))
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._lines = self._socket.makefile()
        self._socket.sendall(f'CONNECT {{"verbose": false}}\r\nSUB {subject} 1\r\n'.encode())

    def publish(self, subject: str) -> None:
        self._socket.sendall(f"PUB {subject} 40\r\n{'x' * 40}\r\n".encode())

    def receive(self) -> None:
        while not (line := next(self._lines)).startswith("MSG"):
            if line.startswith("PING"):
                self._socket.sendall(b"PONG\r\n")


def nats_asker(host: str, port: int, gap_s: float) -> None:
    nats = Nats(host, port, "results")
    time.sleep(3)  # NATS drops a job that comes before its responder
    repeat(gap_s, lambda: [nats.publish("jobs"), nats.receive()])


def nats_responder(host: str, port: int) -> None:
    nats = Nats(host, port, "jobs")
    repeat(0.025, lambda: nats.publish("events"))
    repeat(0, lambda: [nats.receive(), nats.publish("results")])


def redis_asker(host: str, port: int, gap_s: float) -> None:
    server = redis.Redis(host, port)
    repeat(gap_s, lambda: [server.lpush("jobs", "x" * 40), server.blpop("results")])


def redis_reader(host: str, port: int) -> None:
    server = redis.Redis(host, port)
    repeat(0.01, lambda: server.get("x" * 40))


def redis_reporter(host: str, port: int) -> None:
    server = redis.Redis(host, port)
    repeat(0.5, lambda: [server.eval(SLOW_QUERY, 0) for _ in range(3)])


def redis_worker(host: str, port: int) -> None:
    redis_reader(host, port)
    server = redis.Redis(host, port)
    repeat(0, lambda: [server.blpop("jobs"), time.sleep(WORK_S), server.lpush("results", "x" * 40)])


def dispatcher(_: str, port: int) -> None:
    jobs: queue.Queue[None] = queue.Queue()
    results: queue.Queue[None] = queue.Queue()

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self) -> None:  # pylint: disable=invalid-name
            status = 200
            if self.path == "/job":
                jobs.put(None)
                results.get()
            elif self.path == "/result":
                results.put(None)
            elif jobs.empty():
                status = 404
            else:
                jobs.get()
            self.wfile.write(f"HTTP/1.1 {status} Said\r\nContent-Length: 0\r\nServer: jobs\r\n\r\n".encode())

    http.server.ThreadingHTTPServer(("", port), Handler).serve_forever()


def get(link: http.client.HTTPConnection, path: str) -> bool:
    link.request("GET", path)
    with link.getresponse() as response:
        return response.status == 200


def http_asker(host: str, port: int, gap_s: float) -> None:
    link = http.client.HTTPConnection(host, port)
    repeat(gap_s, lambda: get(link, "/job"))


def http_poller(host: str, port: int) -> None:
    link = http.client.HTTPConnection(host, port)
    repeat(POLL_S, lambda: get(link, "/poll") and [time.sleep(WORK_S), get(link, "/result")])


if __name__ == "__main__":
    globals()[sys.argv[1]](sys.argv[2], int(sys.argv[3]), *map(float, sys.argv[4:]))

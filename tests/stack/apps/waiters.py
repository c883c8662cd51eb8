"""The programs of depends_scene.py. `waiters.py ROLE` runs one, and gunicorn runs `application`."""

import contextlib
import os
import random
import socket
import sys
import threading
import time
import urllib.request
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

EDGE, APP, DATA = os.environ["EDGE"], os.environ["APP"], os.environ["DATA"]
WORK_S = 0.004
REQUESTS_PER_S = 30


def ask(host: str, port: int) -> None:
    with socket.create_connection((host, port)) as connection:
        connection.sendall(b"ping")
        connection.recv(16)


def work() -> None:
    until = time.thread_time() + WORK_S
    while time.thread_time() < until:
        pass


def get(url: str) -> None:
    with urllib.request.urlopen(url) as answer:
        answer.read()


def application(_: Any, respond: Callable[..., Any]) -> list[bytes]:
    ask(DATA, 5001)
    work()
    respond("200 OK", [("Content-Length", "2")])
    return [b"ok"]


class CallsItself(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        if self.path == "/outer":
            get(f"http://{APP}:8003/inner")
        else:
            ask(DATA, 5003)
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\nok")


def reports() -> None:
    ThreadingHTTPServer(("", 8003), CallsItself).serve_forever()


def consumer() -> None:
    queue = socket.create_connection((DATA, 6380))
    while True:
        queue.sendall(b"BLPOP jobs 0\r\n")
        queue.recv(256)
        ask(DATA, 5004)


def at_random(action: Callable[[], object]) -> None:
    while True:
        time.sleep(random.expovariate(REQUESTS_PER_S))
        with contextlib.suppress(OSError):
            action()


def users() -> None:
    queue = socket.create_connection((DATA, 6380))
    for action in (
        lambda: get(f"http://{APP}:8001/php"),
        lambda: get(f"http://{EDGE}:8000/python"),
        lambda: ask(APP, 8002),
        lambda: get(f"http://{APP}:8001/outer"),
        lambda: (queue.sendall(b"RPUSH jobs %d\r\n" % random.randrange(10**6)), queue.recv(256)),
    ):
        threading.Thread(target=at_random, args=(action,)).start()


if __name__ == "__main__":
    globals()[sys.argv[1]]()

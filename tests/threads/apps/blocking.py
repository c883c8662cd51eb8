"""A WSGI application whose paths are /MODE/WORK_US/ID. Run by itself, it is a queue's consumer instead."""

import contextlib
import functools
import os
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import urllib3
from work import work

SCHEME, FIRST_PORT = ("https", 9011) if "CALL_BY_TLS" in os.environ else ("http", 9001)
pools = urllib3.PoolManager(maxsize=100, timeout=10, ca_certs="/run/tls.pem")
others, lock = ThreadPoolExecutor(32), threading.Lock()


def call(callee: str, number: str) -> None:
    with contextlib.suppress(urllib3.exceptions.HTTPError):
        pools.request("GET", f"{SCHEME}://127.0.0.1:{FIRST_PORT + 'BCFG'.index(callee)}/{number}")


def call_in_background() -> None:
    while True:
        time.sleep(0.1)
        call("G", "0")


def forget(number: str, us: int) -> None:
    call("B", number)
    with lock:
        work(us)


@functools.cache
def relay() -> Callable[[bytes], object]:
    import grpc  # it must not be loaded before a fork

    method: Callable[[bytes], object] = grpc.insecure_channel("127.0.0.1:8001").unary_unary("/Lab/Get")
    return method


def serve(path: str) -> None:
    if "CALL_BY_GRPC" in os.environ:
        relay()(path.encode())
        return work(int(path.split("/")[2]))
    _, mode, us, number = path.split("/")
    if mode in ("forget", "timer"):
        # The answer doesn't wait for B, but needs a lock that the work on B's reply takes.
        others.submit(forget, number, int(us))
        call("C", number) if mode == "forget" else time.sleep(0.008)
        with lock:
            return
    if mode == "beside" or int(number) % 4 == 0:
        others.submit(call, "F", number)
    if mode == "parallel":
        list(others.map(call, "CB", [number] * 2))
    else:
        for callee in "B" if mode == "beside" else "CB":
            call(callee, number)
    time.sleep(int(us) / 1e6) if mode == "nap" else work(int(us))


def application(request: dict[str, str], start: Callable[..., object]) -> list[bytes]:
    serve(request["PATH_INFO"])
    start("200 OK", [("Content-Length", "4")])
    return [b"done"]


def consume() -> None:
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", 9005)) as queue:
        while message := queue.recv(999):
            serve(message.split()[1].decode())
            queue.sendall(b"done")


threading.Thread(target=call_in_background, daemon=True).start()
while __name__ == "__main__":
    consume()
    time.sleep(0.1)

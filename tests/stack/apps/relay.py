"""`relay.py LISTEN [CALLEE...]` answers each request after calling each callee.

An address is HOST:PORT or a Unix socket's path. With `-` for LISTEN, it only calls, 100 times a second.
It gives its own socket a name to call a path that ends in `.named`.
"""

import contextlib
import random
import socket
import sys
import threading
import time


def open_socket(address: str) -> tuple[socket.socket, str | tuple[str, int]]:
    if address.startswith("/"):
        return socket.socket(socket.AF_UNIX), address
    host, port = address.split(":")
    return socket.socket(), (host, int(port))


def call_all() -> None:
    for callee in sys.argv[2:]:
        connection, address = open_socket(callee)
        with connection, contextlib.suppress(OSError):
            connection.settimeout(1)
            if callee.endswith(".named"):
                connection.bind("")
            connection.connect(address)
            connection.sendall(b"ping")
            connection.recv(16)


def answer(connection: socket.socket) -> None:
    with connection, contextlib.suppress(OSError):
        while connection.recv(16):
            call_all()
            connection.sendall(b"ok")


def main() -> None:
    while sys.argv[1] == "-":
        time.sleep(random.expovariate(100))
        call_all()
    listener, address = open_socket(sys.argv[1])
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(address)
    listener.listen()
    while True:
        threading.Thread(target=answer, args=(listener.accept()[0],)).start()


if __name__ == "__main__":
    main()

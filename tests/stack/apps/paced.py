"""`paced.py PORT` answers each request after 100 ms.

`paced.py ADDRESS PORT` calls ten times a second, and prints each call's time and latency.
"""

import socket
import socketserver
import sys
import threading
import time


class Slow(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        self.request.recv(100)
        time.sleep(0.1)
        self.request.sendall(b"done")


def call(address: str, port: int) -> None:
    try:
        with socket.create_connection((address, port)) as connection:
            began = time.time()
            connection.sendall(b"please")
            connection.recv(100)
        sys.stdout.write(f"{began} {time.time() - began}\n")
        sys.stdout.flush()
    except ConnectionError:
        pass


def main() -> None:
    port = int(sys.argv[-1])
    if not sys.argv[2:]:
        socketserver.ThreadingTCPServer(("", port), Slow).serve_forever()
    due = time.monotonic()
    while True:
        threading.Thread(target=call, args=(sys.argv[1], port)).start()
        due += 0.1
        time.sleep(max(due - time.monotonic(), 0))


if __name__ == "__main__":
    main()

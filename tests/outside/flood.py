"""flood.py ADDRESS: exports the same few connections to this collector, as fast as it can."""
import itertools
import socket
import sys
import time

from exporters import PORT, SERVED_PORT
from router import ACK_AND_PUSH, IN_MESSAGE, message, number, record

FLOODER = "10.1.7.10"
CLIENT_PORTS = range(40000, 40000 + IN_MESSAGE)


def flood(address: str) -> None:
    out = socket.socket(type=socket.SOCK_DGRAM)
    out.bind((FLOODER, 0))
    for n in itertools.count():
        if n % 1000 == 0:
            now, ends = int(time.time() * 1e6), (number("10.98.1.1"), number(FLOODER))
            records = [record(*ends, port, SERVED_PORT, ACK_AND_PUSH, now, now) for port in CLIENT_PORTS]
        out.sendto(message(n * IN_MESSAGE, records), (address, PORT))


if __name__ == "__main__":
    flood(sys.argv[1])

"""The shop's users: Poisson arrivals, each on a new TLS connection. Prints a CSV row for each request."""

import asyncio
import random
import ssl
import sys
import time

from software import CERTIFICATE
from stack import DOMAIN, STACK, USERS_HOST

PRODUCTS = 1000
TIMEOUT_S = 30
TLS = ssl.create_default_context(cafile=CERTIFICATE)


async def fetch(address: str, path: str) -> bytes:
    reader, writer = await asyncio.open_connection(address, 443, ssl=TLS, server_hostname=DOMAIN)
    writer.write(f"GET {path} HTTP/1.1\r\nHost: {DOMAIN}\r\nConnection: close\r\n\r\n".encode())
    response = await reader.read()
    writer.close()
    return response


async def visit(address: str, page: str) -> None:
    start = time.time()
    try:
        response = await asyncio.wait_for(fetch(address, f"/{page}/{random.randint(1, PRODUCTS)}"), TIMEOUT_S)
    except OSError:
        response = b""
    answered = response.startswith(b"HTTP/1.1 200")
    print(f"{start:.6f},{page},{time.time() - start:.6f},{answered:d}", flush=True)


async def browse(address: str, load: float) -> None:
    rates = {client["name"]: client["rate"] for client in STACK["clients"] if USERS_HOST in client["hosts"]}
    async with asyncio.TaskGroup() as visits:
        while True:
            await asyncio.sleep(random.expovariate(load * sum(rates.values())))
            visits.create_task(visit(address, random.choices(list(rates), list(rates.values()))[0]))


if __name__ == "__main__":
    asyncio.run(browse(sys.argv[1], float(sys.argv[2])))

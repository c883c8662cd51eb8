"""Scores a transfer, and reports each one to analytics from a task of its own."""

import asyncio
import contextlib
import functools
import ssl

import aiohttp
from common import CERTIFICATE, serve, work

TLS = ssl.create_default_context(cafile=CERTIFICATE)
unreported: asyncio.Queue[int] = asyncio.Queue()


@functools.cache
def session() -> aiohttp.ClientSession:
    return aiohttp.ClientSession(raise_for_status=True)


async def fetch(url: str) -> bytes:
    async with session().get(url, ssl=TLS) as response:
        return await response.read()


async def score(transfer: int) -> int:
    profile, rates = await asyncio.gather(
        fetch(f"http://customers.bank.test:9292/profile/{transfer}"),
        fetch(f"https://rates.bank.test:8445/quote/{transfer}"),
    )
    unreported.put_nowait(transfer)
    await asyncio.to_thread(work, 12)
    return len(profile + rates)


async def report() -> None:
    while True:
        with contextlib.suppress(aiohttp.ClientError):
            await fetch(f"http://analytics.bank.test:8011/event/{await unreported.get()}")


serve(score, report)

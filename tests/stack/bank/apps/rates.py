"""Quotes exchange rates from memory, and reloads them every second."""

import asyncio

from common import connect, serve

database = connect("core-db")
rates: list[int] = []


async def quote(_: int) -> list[int]:
    return rates


async def refresh() -> None:
    while True:
        await asyncio.to_thread(database.execute, "SELECT length(text) FROM items LIMIT 30")
        rates[:] = [rate for rate, in database.fetchall()]
        await asyncio.sleep(1)


serve(quote, refresh, tls=True)

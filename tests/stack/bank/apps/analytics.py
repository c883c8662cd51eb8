"""Takes events, and writes them to the warehouse in batches."""

import asyncio

from common import connect, serve

database = connect("warehouse")
events: list[int] = []


async def take(item: int) -> int:
    events.append(item)
    return len(events)


async def flush() -> None:
    while True:
        await asyncio.sleep(0.25)
        batch, events[:] = events[:], []
        await asyncio.to_thread(database.executemany, "INSERT INTO events (item) VALUES (%s)", batch)


serve(take, flush)

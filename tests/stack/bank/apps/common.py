"""What the bank's Python applications share."""

import asyncio
import random
import ssl
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

CERTIFICATE = "/var/lib/bank/tls.pem"
TIMEOUT_S = 10


def work(median_ms: float) -> None:
    end = time.thread_time() + median_ms / 1000 * random.lognormvariate(0, 0.25)
    while time.thread_time() < end:
        sum(range(200))


def connect(database: str) -> Any:
    import pymysql

    host = f"{database}.bank.test"
    return pymysql.connect(host=host, user="bank", database="bank", autocommit=True).cursor()


def serve(
    handler: Callable[[int], Awaitable[object]], task: Callable[[], Awaitable[None]], tls: bool = False
) -> None:
    """Answers /PAGE/ITEM on the port that the command line gives, and runs the task beside that."""
    from aiohttp import web

    async def answer(request: web.Request) -> web.Response:
        return web.json_response(await handler(int(request.match_info["item"])))

    async def run_task(_: web.Application) -> AsyncIterator[None]:
        running = asyncio.ensure_future(task())
        yield
        running.cancel()

    app = web.Application()
    app.router.add_get("/{page}/{item}", answer)
    app.cleanup_ctx.append(run_task)
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(CERTIFICATE, "/var/lib/bank/tls.key")
    web.run_app(
        app, host="0.0.0.0", port=int(sys.argv[1]), ssl_context=context if tls else None, access_log=None
    )

"""Online banking's pages, as a WSGI application."""

import random
from collections.abc import Callable
from typing import Any

import requests
from common import TIMEOUT_S, work
from pymemcache.client.base import Client

sessions = Client(("cache.bank.test", 11211), no_delay=True)
web = requests.Session()


def fetch(url: str) -> bytes:
    response = web.get(url, timeout=TIMEOUT_S)
    response.raise_for_status()
    return response.content


def application(environment: dict[str, Any], start_response: Callable[..., object]) -> list[bytes]:
    _, page, customer = environment["PATH_INFO"].split("/")
    sessions.set(f"session:{customer}", page, expire=600, noreply=False)
    if page == "statement":
        content = fetch(f"http://statements.bank.test:9293/statement/{customer}")
    else:
        content = fetch(f"http://customers.bank.test:9292/profile/{customer}")
        content += fetch(f"http://{random.choice(['jvm1', 'jvm2'])}.bank.test:8002/balance/{customer}")
        work(6)
    body = b"<html>" + content.ljust(12_000) + b"</html>"
    start_response("200 OK", [("Content-Type", "text/html"), ("Content-Length", str(len(body)))])
    return [body]

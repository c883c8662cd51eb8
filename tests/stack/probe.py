"""Sends a few requests to each service that calls another, and prints the errors as JSON."""

import json
import ssl
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from urllib.request import HTTPSHandler, ProxyHandler, build_opener

import grpc
import psycopg2

from software import CERTIFICATE
from stack import DOMAIN, SERVICES

TIMEOUT_S = 2
# Enough to meet most of a service's workers, and a call that it makes for 3 requests in 10.
REQUESTS = 8
TLS = ssl.create_default_context(cafile=CERTIFICATE)
OPENER = build_opener(ProxyHandler({}), HTTPSHandler(context=TLS))


def get_pages(name: str) -> None:
    scheme = "https" if name == "gateway" else "http"
    for page in SERVICES[name]["endpoints"]:
        OPENER.open(f"{scheme}://{name}.{DOMAIN}:{SERVICES[name]['port']}/{page}/1", timeout=TIMEOUT_S).read()


def ask_pooler() -> None:
    connection = psycopg2.connect(f"postgres://postgres@pooler.{DOMAIN}:6432?connect_timeout={TIMEOUT_S}")
    connection.cursor().execute("SELECT 1")
    connection.close()


def ask_tax() -> None:
    credentials = grpc.ssl_channel_credentials(CERTIFICATE.read_bytes())
    options = [("grpc.enable_http_proxy", 0)]
    with grpc.secure_channel(f"tax.{DOMAIN}:{SERVICES['tax']['port']}", credentials, options) as channel:
        channel.unary_unary("/Tax/Rate")(b"1", timeout=TIMEOUT_S)


def first_error(request: Callable[[], None]) -> str:
    try:
        for _ in range(REQUESTS):
            request()
    except (OSError, psycopg2.Error, grpc.RpcError) as error:
        return repr(error)
    return ""


def main() -> None:
    callers = [name for name, service in SERVICES.items() if any(service["endpoints"].values())]
    requests: dict[str, Callable[[], None]] = {name: partial(get_pages, name) for name in callers}
    requests |= {"pooler": ask_pooler, "tax": ask_tax}
    del requests["queue"], requests["notifier"]  # nobody gets an answer from them
    with ThreadPoolExecutor(len(requests)) as threads:
        errors = threads.map(first_error, requests.values())
        print(json.dumps({name: error for name, error in zip(requests, errors) if error}))


if __name__ == "__main__":
    main()

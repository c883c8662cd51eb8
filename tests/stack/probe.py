"""Prints which of the shop's services fail."""

from functools import partial

import grpc
import psycopg2

from probing import TIMEOUT_S, Request, opener_for, print_errors
from stack import SERVICES, SHOP

# Enough to meet most of a service's workers, and a call that it makes for 3 requests in 10.
REQUESTS = 8
DOMAIN = SHOP.domain
OPENER = opener_for(SHOP)


def get_pages(name: str) -> None:
    scheme = "https" if name == "gateway" else "http"
    for page in SERVICES[name]["endpoints"]:
        OPENER.open(f"{scheme}://{name}.{DOMAIN}:{SERVICES[name]['port']}/{page}/1", timeout=TIMEOUT_S).read()


def ask_pooler() -> None:
    connection = psycopg2.connect(f"postgres://postgres@pooler.{DOMAIN}:6432?connect_timeout={TIMEOUT_S}")
    connection.cursor().execute("SELECT 1")
    connection.close()


def ask_tax() -> None:
    credentials = grpc.ssl_channel_credentials(SHOP.certificate.read_bytes())
    options = [("grpc.enable_http_proxy", 0)]
    with grpc.secure_channel(f"tax.{DOMAIN}:{SERVICES['tax']['port']}", credentials, options) as channel:
        channel.unary_unary("/Tax/Rate")(b"1", timeout=TIMEOUT_S)


def main() -> None:
    callers = [name for name, service in SERVICES.items() if any(service["endpoints"].values())]
    requests: dict[str, Request] = {name: partial(get_pages, name) for name in callers}
    requests |= {"pooler": ask_pooler, "tax": ask_tax}
    del requests["queue"], requests["notifier"]  # nobody gets an answer from them
    print_errors(list(requests.items()), REQUESTS, (OSError, psycopg2.Error, grpc.RpcError))


if __name__ == "__main__":
    main()

"""What the estates' probes share. A probe sends requests to each service that calls another."""

import json
import ssl
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from urllib.request import HTTPSHandler, OpenerDirector, ProxyHandler, build_opener

from description import Description

TIMEOUT_S = 2
Request = Callable[[], object]


def opener_for(description: Description) -> OpenerDirector:
    tls = ssl.create_default_context(cafile=description.certificate)
    return build_opener(ProxyHandler({}), HTTPSHandler(context=tls))


def print_errors(
    requests: list[tuple[str, Request]], times: int, failures: tuple[type[Exception], ...]
) -> None:
    """Repeats all requests side by side, and prints as JSON an error of each service that had one."""

    def first_error(request: Request) -> str:
        try:
            for _ in range(times):
                request()
        except failures as error:
            return repr(error)
        return ""

    with ThreadPoolExecutor(len(requests)) as threads:
        errors = threads.map(first_error, [request for _, request in requests])
        print(json.dumps({name: error for (name, _), error in zip(requests, errors) if error}))

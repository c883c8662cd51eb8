"""Prints which of the bank's services fail. A consumer fails if it does not finish a message in time."""

import random
import socket
import struct
from functools import partial

import pika
from pika.adapters.utils.connection_workflow import AMQPConnectorException

from bank import BANK, QUEUES, UNIX_SERVERS
from probing import TIMEOUT_S, Request, opener_for, print_errors

OPENER = opener_for(BANK)
REPLIES = "amq.rabbitmq.reply-to"


def uncached_item() -> int:
    return random.randrange(10**6, 10**9)


def get(name: str, page: str) -> None:
    service = BANK.services[name]
    scheme = "https" if service.get("handshake_turns") else "http"
    url = f"{scheme}://{name}.{BANK.domain}:{service['port']}/{page}/{uncached_item()}"
    OPENER.open(url, timeout=TIMEOUT_S).read()


def fastcgi_request(variables: dict[bytes, bytes]) -> bytes:
    begin, parameters, body = 1, 4, 5
    as_responder = struct.pack(">HB5x", 1, 0)
    packed = b"".join(bytes([len(key), len(value)]) + key + value for key, value in variables.items())
    records = [(begin, as_responder), (parameters, packed), (parameters, b""), (body, b"")]
    return b"".join(struct.pack(">BBHH2x", 1, kind, 1, len(content)) + content for kind, content in records)


def uwsgi_request(variables: dict[bytes, bytes]) -> bytes:
    packed = b"".join(struct.pack("<H", len(text)) + text for pair in variables.items() for text in pair)
    return struct.pack("<xHx", len(packed)) + packed


def get_over_unix_socket(name: str, page: str) -> None:
    path = f"/{page}/{uncached_item()}".encode()
    variables = {
        b"REQUEST_METHOD": b"GET",
        b"REQUEST_URI": path,
        b"PATH_INFO": path,
        b"SERVER_PROTOCOL": b"HTTP/1.1",
    }
    if name == "cms":
        request = fastcgi_request(variables | {b"SCRIPT_FILENAME": bytes(BANK.installed / "apps/cms.php")})
    else:
        request = uwsgi_request(variables)
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(TIMEOUT_S)
        connection.connect(f"/run/bank/{name}.sock")
        connection.sendall(request)
        if b"</html>" not in (answer := connection.makefile("rb").read()):
            raise OSError(answer[:200])


def send_message(consumer: str) -> None:
    broker = pika.ConnectionParameters(f"{QUEUES[consumer]}.{BANK.domain}", stack_timeout=TIMEOUT_S)
    with pika.BlockingConnection(broker) as connection:
        channel = connection.channel()
        replies = []
        channel.basic_consume(REPLIES, lambda *reply: replies.append(reply), auto_ack=True)
        channel.basic_publish("", consumer, str(uncached_item()), pika.BasicProperties(reply_to=REPLIES))
        connection.process_data_events(TIMEOUT_S)
    if not replies:
        raise TimeoutError


def main() -> None:
    requests: list[tuple[str, Request]] = [(name, partial(send_message, name)) for name in QUEUES]
    # These two call others only on timers, and are asked to show that.
    callers = {caller for caller, _ in BANK.calls} | {"rates", "analytics"}
    for name in callers - QUEUES.keys():
        ask = get_over_unix_socket if name in UNIX_SERVERS else get
        requests += [(name, partial(ask, name, page)) for page in BANK.services[name]["endpoints"]]
    # One request is enough, since an item that no cache has makes every call that another service gets.
    print_errors(requests, 1, (OSError, pika.exceptions.AMQPError, AMQPConnectorException))


if __name__ == "__main__":
    main()

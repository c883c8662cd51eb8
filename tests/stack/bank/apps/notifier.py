"""Puts a receipt for each transfer in the customer's inbox."""

from typing import Any

import pika
import requests
from common import TIMEOUT_S, connect, work

database = connect("crm-db")
web = requests.Session()


def notify(channel: Any, delivery: Any, properties: Any, body: bytes) -> None:
    try:
        web.get(f"http://customers.bank.test:9292/profile/{int(body)}", timeout=TIMEOUT_S).raise_for_status()
    except requests.RequestException:
        channel.basic_reject(delivery.delivery_tag, requeue=False)
        return
    work(5)
    database.execute("INSERT INTO events (item) VALUES (%s)", int(body))
    if properties.reply_to:
        channel.basic_publish("", properties.reply_to, body)
    channel.basic_ack(delivery.delivery_tag)


receipts = pika.BlockingConnection(pika.ConnectionParameters("broker.bank.test")).channel()
receipts.queue_declare("notifier")
receipts.basic_qos(prefetch_count=4)
receipts.basic_consume("notifier", notify)
receipts.start_consuming()

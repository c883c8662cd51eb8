"""The shop's Flask applications. gunicorn runs each one as a service of its own."""

import contextlib
import functools
import json
import random
import threading
from pathlib import Path
from typing import Any

import psycopg2
import redis  # type: ignore[import]
import requests  # type: ignore[import]
from flask import Flask

TIMEOUT_S = 10
REVIEWS_MISS_RATE = 0.3
USERS_DB = "postgres://postgres@users-db.shop.test"
ORDERS_DB = "postgres://postgres@orders-db.shop.test:5433"
POOLER = "postgres://postgres@pooler.shop.test:6432"

storefront, auth, orders, inventory, reviews, fraud, mailer = (Flask(__name__) for _ in range(7))
sessions = redis.Redis("sessions.shop.test")
cache = redis.Redis("cache.shop.test")
web = requests.Session()
this_thread = threading.local()


def fetch(url: str) -> Any:
    response = web.get(url, timeout=TIMEOUT_S)
    response.raise_for_status()
    return response.json()


def connect(url: str) -> Any:
    connection = psycopg2.connect(url)
    connection.autocommit = True
    return connection


def lasting(url: str) -> Any:
    """One connection for the life of the thread, or until it breaks."""
    if not hasattr(this_thread, "database") or this_thread.database.closed:
        this_thread.database = connect(url)
    return this_thread.database


def query(connection: Any, sql: str, *values: object) -> Any:
    with connection.cursor() as cursor:
        cursor.execute(sql, values)
        return cursor.fetchone()[0]


def query_on_new_connection(url: str, sql: str, *values: object) -> Any:
    with contextlib.closing(connect(url)) as connection:
        return query(connection, sql, *values)


@functools.cache
def tax_rate() -> Any:
    import grpc  # only the storefront needs it, and only after it has forked

    trust = grpc.ssl_channel_credentials(Path("/var/lib/shop/tls.pem").read_bytes())
    return grpc.secure_channel("tax.shop.test:8014", trust).unary_unary("/Tax/Rate", str.encode, json.loads)


@storefront.get("/product/<int:product>")
def show_product(product: int) -> dict[str, Any]:
    views = sessions.incr(f"views:{product}")
    user = query(lasting(USERS_DB), "SELECT name FROM users WHERE id = 1")
    details = fetch(f"http://catalog.shop.test:8005/product/{product}")
    tax = tax_rate()(str(product), timeout=TIMEOUT_S)
    rating = fetch(f"http://reviews.shop.test:8009/list/{product}")
    return {"views": views, "user": user, "tax": tax, **details, **rating}


@auth.get("/check/<int:user>")
def check_user(user: int) -> dict[str, Any]:
    return {"user": query(lasting(USERS_DB), "SELECT name FROM users WHERE id = %s", user)}


@orders.get("/order/<int:product>")
def create_order(product: int) -> dict[str, Any]:
    database = lasting(ORDERS_DB)
    order = query(database, "INSERT INTO orders (product, state) VALUES (%s, 'new') RETURNING id", product)
    fetch(f"http://inventory.shop.test:8008/stock/{product}")
    fetch(f"http://payments.shop.test:8006/charge/{order}")
    fetch(f"http://shipping.shop.test:8013/ship/{order}")
    state = query(database, "UPDATE orders SET state = 'paid' WHERE id = %s RETURNING state", order)
    return {"order": order, "state": state}


@inventory.get("/stock/<int:product>")
def count_stock(product: int) -> dict[str, Any]:
    return {"stock": query_on_new_connection(POOLER, "SELECT stock FROM products WHERE id = %s", product)}


@reviews.get("/list/<int:product>")
def list_reviews(product: int) -> dict[str, Any]:
    stars = json.loads(cache.get(f"stars:{product}") or "0")
    if random.random() < REVIEWS_MISS_RATE:
        stars = query_on_new_connection(USERS_DB, "SELECT stars FROM reviews WHERE product = %s", product)
    return {"stars": stars}


@fraud.get("/score/<int:order>")
def score_order(order: int) -> dict[str, Any]:
    return {"order": order, "attempts": sessions.incr("attempts")}


@mailer.get("/send/<int:order>")
def queue_receipt(order: int) -> dict[str, Any]:
    return {"queued": cache.rpush("outbox", order)}

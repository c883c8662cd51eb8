"""What stack.json says of the shop: where each service runs, and whom it really calls."""

from description import SOURCE, Description

DATABASES = ["users-db", "orders-db", "products-db"]
REDIS = ["sessions", "cache"]
THREADED_FLASK = ["storefront", "auth", "orders", "inventory"]
PREFORK_FLASK = ["reviews", "fraud", "mailer"]
EXPRESS = ["cart", "catalog", "payments", "pricing", "search"]
GO = ["tax", "shipping", "notifier"]
CONTAINER = "shipping"
CONSUMER = "notifier"

SHOP = Description(
    name="shop",
    file=SOURCE / "stack.json",
    entry="gateway",
    tiers={
        "data": ["dns", *DATABASES, *REDIS, "queue"],
        "apps": ["pooler", *THREADED_FLASK, *PREFORK_FLASK, *EXPRESS, *GO],
        "edge": ["balancer", "gateway"],
    },
    programs={CONSUMER: {"command": CONSUMER}},
    queues={CONSUMER: "queue"},
    plain_hosts=["app3", "data2"],
)
SERVICES = SHOP.services
CALLS = SHOP.calls
RECONNECT_LOOKUPS = {pair for pair, _ in SHOP.configured_calls()} - CALLS
AWAITED_CALLS = {pair for pair, call in SHOP.configured_calls() if call.get("wait", True)}

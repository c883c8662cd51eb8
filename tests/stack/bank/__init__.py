"""The second estate, a retail bank. It is only for reporting: nothing in Ripplemap may be fitted to it."""

from description import SOURCE, Description

DATABASES = ["core-db", "ledger-db", "crm-db", "warehouse"]
JAVA = ["mobile-api", "login", "accounts", "payments", "ledger", "auditor"]
PUMA = ["customers", "statements"]
PYTHON = ["risk", "rates", "analytics", "notifier"]
UNIX_SERVERS = ["cms", "portal-app"]
QUEUES = {"notifier": "broker", "auditor": "broker"}

BANK = Description(
    name="bank",
    file=SOURCE / "bank/mesh.json",
    entry="edge",
    tiers={
        "data": ["broker", *DATABASES, "cache", "directory"],
        "apps": [*JAVA, *PUMA, *PYTHON, *UNIX_SERVERS],
        "edge": ["site", "portal", "page-cache", "edge"],
    },
    programs={name: {"unit": name} for name in [*UNIX_SERVERS, *QUEUES]},
    queues=QUEUES,
)

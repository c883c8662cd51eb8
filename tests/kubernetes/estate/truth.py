"""What the estate really does, and how a map differs from that."""

from typing import Any

Pair = tuple[str, str]
Map = dict[str, Any]

SHOPPER_RATE = 40
OUTSIDE_RATE = 2  # at the NodePort
ORDER_RATE = SHOPPER_RATE + OUTSIDE_RATE
RATES: dict[Pair, float] = {
    ("shop/shopper", "shop/storefront"): SHOPPER_RATE,
    ("shop/shopper", "shop/search"): SHOPPER_RATE,
    ("shop/search", "shop/stock"): SHOPPER_RATE,
    ("shop/storefront", "shop/orders"): ORDER_RATE,
    ("shop/storefront", "shop/cache"): ORDER_RATE,
    ("shop/orders", "shop/stock"): ORDER_RATE,
    ("shop/orders", "pay/payments"): ORDER_RATE,
    ("pay/payments", "pay/ledger"): ORDER_RATE,
    ("pay/ledger", "shop/cache"): ORDER_RATE,
}
EXEMPT = "pay/ledger"
DNS = "kube-system/coredns"
# A proof delays the caller, so an exempt one's calls are only seen.
PROVABLE = {pair for pair in RATES if pair[0] != EXEMPT}
CALLS = {*RATES, ("shop/report", "shop/stock"), ("shop/report", "shop/search")}
CALLS |= {(caller, DNS) for caller, _ in CALLS}


def chains(pairs: set[Pair]) -> set[Pair]:
    longer = pairs | {(a, d) for a, b in pairs for c, d in pairs if b == c}
    return pairs if longer == pairs else chains(longer)


def is_own(pair: Pair) -> bool:
    return pair[0].startswith("ripplemap/") and (pair[1].startswith("ripplemap/") or pair[1] == DNS)


def edges(graph: Map, kind: str = "calls") -> dict[Pair, dict[str, Any]]:
    return {(edge["from"], edge["to"]): edge for edge in graph["edges"] if edge["kind"] == kind}


def proved(graph: Map) -> set[Pair]:
    return {pair for pair, edge in edges(graph).items() if not edge.get("stale")}


def listed(graph: Map) -> set[Pair]:
    seen = {
        (call["from"], call["to"]) for call in graph["unexplained"] if call.get("from") and call.get("to")
    }
    return seen | set(edges(graph))


def falsehoods(graph: Map) -> set[tuple[str, str, str]]:
    """Edges and seen calls that the estate doesn't have."""
    indirect = chains(CALLS)
    false = {("calls", *pair) for pair in listed(graph) - CALLS if not is_own(pair)}
    false |= {(kind, *pair) for kind in ("reaches", "depends") for pair in set(edges(graph, kind)) - indirect}
    siblings = {(b, d) for a, b in indirect for c, d in indirect if a == c}
    return false | {("precedes", *pair) for pair in set(edges(graph, "precedes")) - siblings}


def rate_errors(graph: Map) -> dict[Pair, float]:
    """How far off each proved call's rate is, as a share. A rate that the map calls unknown is left out."""
    rates = {pair: edge.get("calls_per_s") for pair, edge in edges(graph).items() if pair in RATES}
    return {pair: abs(rate - RATES[pair]) / RATES[pair] for pair, rate in rates.items() if rate}

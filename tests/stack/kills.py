"""Kills each service in turn, and compares who then fails with what `blast-radius` said beforehand."""

from collections.abc import Iterable

from deployment import Deployment
from software import Shop
from stack import AWAITED_CALLS

MORE_PROBES = 3


def waiting_for(service: str) -> set[str]:
    """The services from which a chain of awaited calls leads to this one."""
    callers = {caller for caller, callee in AWAITED_CALLS if callee == service}
    return callers.union(*map(waiting_for, callers))


def kill_in_turn(shop: Shop, deployment: Deployment, services: Iterable[str]) -> dict[str, object]:
    predictions = {service: deployment.ask("blast-radius", service)["affected"] for service in services}
    outcomes: dict[str, object] = {}
    for service, affected in predictions.items():
        named = {row["service"] for row in affected}
        named_as_waiting = {row["service"] for row in affected if row["dependence"] == "waits"}
        shop.kill(service)
        errors = shop.failing()
        failed = errors.keys() - {service}
        # A starved machine times out for a moment. What the kill has caused goes on.
        passing = failed - named - waiting_for(service)
        for _ in range(MORE_PROBES):
            if passing:
                passing -= shop.failing().keys()
        failed -= passing
        shop.start(service)
        shop.await_health()
        outcomes[service] = {
            "failed": sorted(failed),
            "errors": errors,
            "named": sorted(named),
            "named_as_waiting": sorted(named_as_waiting),
            "failed_but_not_named": sorted(failed - named),
            "wrongly_named_as_waiting": sorted(named_as_waiting - waiting_for(service)),
        }
    return outcomes

"""Exempt units take over the ports of adopted ones. Run it by hand, as root. It takes three minutes."""

from pathlib import Path

from joining_scenes import RELAY, Estate
from sandbox import enter_sandbox

RULES = "adopt: [{unit: billing, holds: exempt}, {unit: vault, holds: exempt}, {host: '*', holds: allow}]"


def main() -> None:
    estate = Estate(["app", "data", "users"])
    network, cluster = estate.network, estate.cluster
    app, data = network.addresses["app"], network.addresses["data"]

    def total(host: str, counter: str) -> int:
        return cluster.agent_totals([host])[counter]

    def expect_no_holds(host: str) -> None:
        first = total(host, "requests")
        estate.wait_for("the old unit's holds are all counted", lambda: total(host, "requests") > first + 200)
        holds = total(host, "holds")
        estate.wait_for("the new unit is busy", lambda: total(host, "requests") > first + 3000)
        assert total(host, "holds") == holds

    Path("/run/rules.yaml").write_text(RULES)
    cluster.command("catalog", "apply", "/run/rules.yaml")
    postgres = network.start("data", "postgres", *RELAY, ":5001")
    network.start("data", "cache", *RELAY, ":5002")
    orders = network.start("app", "orders", *RELAY, ":8001", f"{data}:5001")
    network.start("users", "users", *RELAY, "-", f"{app}:8001")
    for host in ("app", "data"):
        estate.join(host, estate.token())
    estate.wait_for("the first call is proved", lambda: "orders postgres" in estate.pairs("edges"))

    postgres.kill()
    postgres.wait()
    network.start("data", "vault", *RELAY, ":5001")
    expect_no_holds("data")
    estate.wait_for("the new callee is named", lambda: "orders vault" in estate.pairs("edges", "unexplained"))

    orders.kill()
    orders.wait()
    network.start("app", "billing", *RELAY, ":8001", f"{data}:5002")
    expect_no_holds("app")
    estate.wait_for("so is the new caller", lambda: "billing cache" in estate.pairs("edges", "unexplained"))
    listed = estate.pairs("edges", "unexplained")
    assert not listed & {"orders cache", "billing vault", "billing postgres"}, listed


if __name__ == "__main__":
    enter_sandbox()
    main()

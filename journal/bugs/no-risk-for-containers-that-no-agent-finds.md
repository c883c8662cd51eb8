# `perimeter` names no risk for containers that no agent can find

State: open

**Found by** the developer, while fixing [the same gap with joining off](no-survey-without-joining.md).

**How it shows.** A listed service runs in a bridged container, on a host whose agent has `sensor: requests`. `perimeter` writes rules that guard only the published port, and names no risk. By reading, a host that only a flow exporter records is the same.

**Cause.** Only the default sensor tells which container has a socket. The map doesn't say which hosts were never surveyed, so `perimeter` takes them for hosts with no containers.

**Not yet fixed.** The map needs that fact for each host, and `perimeter` should then raise the risk `containers`. Until then, list such a container's address in the catalog.

**Test.** `JoiningTest.test_known_issue_a_perimeter_names_the_risk_of_containers_that_no_agent_can_find`, which is expected to fail.

# Egress limits cut a host's calls to its own container

State: fixed

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A proved call to a published port failed 20 times in 20, after a clean dry run. Another host had a listed container at the same address.

**Cause.** The rules took a container's address to be the same container on every host.

**Fix.** A call to such an address is spared if its next hop is that address, on a bridge or a veth, and not on the link that has the host's listed address. Leaving containers out of the limits would have opened the routed ones. Asking whether the call was translated would have turned connection tracking on, and missed `docker-proxy`. The kind of link alone is not enough, since a host's uplink may be a bridge. The first try still cut the published port: in the output hook, a translated call keeps loopback as its link.
A listed container's call to another bridge of its host is judged before it has a route, so that is still cut at such an address.

**Cost.** Six more rules in two chains, only if a forbidden service has a listed container.

**Test.** `EgressRulesTest.test_a_hosts_own_container_is_not_taken_for_another_hosts`.

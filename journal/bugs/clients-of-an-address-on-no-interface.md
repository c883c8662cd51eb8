# The rules cut the clients of an address that no interface has

State: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** A syslog service had a shared address that its host redirected, or had by a local route. No sender was listed, in complete spans, and the default rules cut them all.
A service that answers lost its first client after each start of the agent, if that made one query or an empty connection. That first answer could also be recorded as a call.

**Cause.** Forwarded packets arrive too, so the programs skip addresses that the host doesn't have. They learned of others only from a packet that left.

**Fix.** A datagram for a socket that the plan lists by address is noted as an arrival, and reported if it is delivered. It is also noted as a question, so that its answer is no call.
A SYN-ACK that teaches an address begins its connection's record.

**Rejected,** by reading. Taking every listed address for the host's would give flows to requests that it only forwards. They would earn, and be held, both here and at their real server.

**Limits.** Datagrams that come before the agent's first plan are not covered. One that is redirected to a closed port counts as delivered, as it did at the host's own addresses: it has passed the firewall.

**Cost.** One map lookup for each forwarded datagram. One that is forwarded from a listed socket also costs a socket lookup and two map entries.

**Tests.** `ListedAddressTest.*`, `LocalRouteTest.*` and `CaptureTest.TheFirstConnectionToSuchAnAddressIsRecordedThoughItIsEmpty`. Both of the finder's scripts pass on real processes.

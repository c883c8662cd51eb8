# Open connections to unlisted servers were left out of complete spans

State: fixed

**Found by** an independent tester of flow exports (a model), by reading.

**How it showed.** A host kept one connection to a database outside the catalog, from before its exporter started. Its spans were complete and never had that call, so egress rules would cut it. So it was with syslog to an unlisted server.

**Cause.** A flow whose client nothing shows was only counted, unless it could be a new TCP connection.

**Fix.** It is listed as an open connection or a UDP flow, which is never tested. The client is the end with an ephemeral port. If the ports don't tell, it is listed both ways, but [never with a UDP client that sent nothing](guessed-servers-push-out-real-ones.md).

The first fix also listed the agent's own connection to its collector. That passed for a pool on every host, and `Softflowd.ItsRecordsAreEnoughForATrueMap` proved 1 call of 3. The collectors' ports are left out.

**Rejected.** Making its spans incomplete: one old SSH session would end all testing on a host.

**Tests.** `Assembly.OpenConnectionsAndDatagramsToUnlistedServersAreListed`, `AnAgentsConnectionToItsCollectorIsNotListed`.

**Cost.** On a host with several services, such a flow stops most proofs while it lasts, like any other traffic with an unlisted server. Where the ports don't tell, one of the two listed calls is backwards. An unlisted server on a high port with a client on a low one is listed only backwards. Such flows now also lengthen the wait if their records come late.

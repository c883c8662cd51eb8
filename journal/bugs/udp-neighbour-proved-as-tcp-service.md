# A UDP program on a TCP service's number was proved as that service

State: fixed

**Found by** an independent tester of 0.5.0 (a model), on real processes.

**How it showed.** shop was listed at `8125/tcp`. Another unit had UDP port 8125 and called db, and `shop calls db` was proved in 25 s.

**Cause.** The catalog's reader dropped the `/tcp` of a service's only port, and each protocol's socket took its own first tenant.

**Fix.** The protocol is kept. A bare port has one tenant, and a neighbour on UDP is left alone. See [Which workload has a socket](../which-workload-has-a-socket.md).

**Tests.** `TenantsTest.AUdpServerOnATcpServicesNumberIsAStrangerWhicheverAnswersFirst`, `Resolve.NorDoesAUdpServerThereOrItsRequests` and `Identifying.AUdpNeighbourStopsOnlyTheProofOfCallsToTheService`.

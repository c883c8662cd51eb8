# A pool's new connections passed for an exported host's requests

State: fixed

**Found by** an independent tester (a model), with softflowd and with pmacctd.

**How it showed.** A service with no agent got 37 requests a second over a pool. The map gave it 0.12, and `critical` said that at most 0.12 users a second would be hit by its loss.

**Cause.** A flow record counts a connection once. The rate's range was rightly left with no upper end, but its best guess was still the rate of new connections, and the answers took that as a cap.

**Fix.** While such a host's records show open connections to a service, its rate is unknown, and only the lower end of the range is published. The same goes for its calls.

**Limits.** A pool whose connections never last through a span is not noticed.

**Test.** `Drawing.AnExportersConnectionsAreNoRateOfRequestsWhileSomeArePooled`.

# An exempt unit was held on a port that it shared

State: fixed

**Found by** an independent tester of 0.5.0 (a model), on real processes.

**How it showed.** pay, which was exempt, joined cart's port by `SO_REUSEPORT`, and 11 of its 4,366 requests were held.

**Cause.** The survey gave a socket to its first owner and dropped the other, so pay had no lease, and only two leases made a socket contested.

**Fix.** The survey reports both, and the agent holds nothing at a socket that two workloads have, leased or not. See [Which workload has a socket](../which-workload-has-a-socket.md).

**Tests.** `SocketsTest.ASocketOfTwoUnitsIsHeldForNeitherThoughOneHasNeverAnswered` and `Surveying.TwoUnitsOnOneSocketAreBothReported`.

# A sidecar hid a forbidden call

State: fixed

**Found by** an independent tester of 0.5.0 (a model), on real processes.

**How it showed.** A rule redirected shop's calls to a proxy on loopback. After 500 calls to ledger, the rule against them was kept.

**Cause.** A call on loopback was recorded under its translated server.

**Fix.** The caller's end is named by the socket that it dialed. See [Which workload has a socket](../which-workload-has-a-socket.md).

**Tests.** `SidecarTest.*`.

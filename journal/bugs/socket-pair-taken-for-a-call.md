# A program's own socket pair was taken for a call

State: fixed

**Found by** an independent tester of 0.5.0 (a model), on real processes.

**How it showed.** A service that held both ends of a TCP pair on loopback broke a rule against outside calls, and none of its local callers' 1,229 calls got a trial.

**Cause.** The pair was a connection to an unlisted server on its own host, which may be a proxy that calls back.

**Fix.** The agent records no connection of a program to itself on an unlisted port that the kernel chose. See [Which workload has a socket](../which-workload-has-a-socket.md).

**Tests.** `SocketsTest.ASocketPairIsNoCall`, and the three after it.

# `coverage` named the wrong obstacle

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A busy server on a Unix socket had "too few requests". A service that calls itself was told to set `longest_request`. Behind a transparent proxy, a sound agent was blamed.

**Cause.** Each reason was what remained when the others were ruled out, and the list lacked these.

**Fix.** Each now has its evidence: the calls over Unix sockets, the clients that the plan leaves alone, and the client's own agent reporting.

**Test.** `Drawing.ABusyServerOnAUnixSocketAndAWorkerAreNotCalledTooQuiet`, `AServiceThatCallsItselfIsToldSo` and `ASoundAgentIsNotBlamedForCallsFromItsAddress`.

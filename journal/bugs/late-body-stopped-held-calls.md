# One POST with a late body stopped a service's held calls for good

State: fixed, but for a stated assumption

**Found by** a tester (a model), before any release had it.

**How it showed.** Python's `http.client` sent POSTs on kept-alive connections, one at a time, and one body in 100 was 1 ms late. None of the service's 13,528 calls to a database with no agent was held, so its wait was never proved. 0.6.0 proved it in 171 s.

**Cause.** A client that spoke twice in a row marked its connection as [overlapping](../known-requests.md) for life.

**Fix.** The two messages still count as two requests at first. If they differ in size and come within a second, the connection notes the first one's size. Once it has gone on for a minute with no second answer, its listener takes that size for a head.
A second answer on such a connection ends all of that listener's trust for good. It is one that is late, or that follows a message of the size of a whole answer.

Two options lost. Clearing the mark at the next answer would lose a slow HTTP/2 request. Clearing it after a quiet time never happens where late bodies are common.

**Cost.** Each new size of head stops the holds for a minute. They still stop for a connection's life after two parts of one size, or a body that is a second late. A service that gets late bodies and also streams its answers gets none.

**Left.** Until its answer comes, a slow request that a quick one has overtaken has the packets of a head. `LateBodies.KnownIssueAListenersFirstOverlapPassesForOneIfItLastsLong` shows it.

**Tests.** The suite `LateBodies`.

# The copy of waiting exports stayed on a peer with a slow disk

State: fixed

**Found by** an independent tester of the copy of waiting exports (a model).

**How it showed.** Each sync of the peer that kept the copy took 2 s, and a third collector was quick. When the exporters' collector died for good, its last 3.1 to 3.3 s were lost, and not 0.35 s.

**Cause.** The copier left a peer only if a call failed, or if the peer refused records.

**Fix.** While a peer's calls take over 0.5 s, the next peer gets the entries too. It takes over once it has caught up and is quick. The slow one is not left at once, since the oldest entries go first, and the newest would have no copy meanwhile.

**Limits.** If all peers are slow, the copy lacks up to two calls of the quickest.

**Cost.** One slow call may send what waits to a second peer. While all peers are slow, each keeps a copy.

**Tests.** `LogCopies.AnotherPeerGetsAllThatWaitsIfTheFirstIsSlow`, which failed before, and `LogCopies.TheOnlyPeerKeepsTheCopyThoughItIsSlow`. On real processes, the same fault then cost under 0.1 s.

The log of waiting exports was [deleted after 0.5.0](../exports-are-stored-first.md), with the tests that concerned it alone.

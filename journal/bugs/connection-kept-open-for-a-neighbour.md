# With flow records, a neighbour's wait passed for a service's own

State: fixed

**Found by** the project itself, which had conceded it.

**How it showed.** A client asked two services of one host, and closed both connections when the slower had answered. The quicker could get the other's `depends`.

**Cause.** A connection's end stood for its answer, and flow records don't tell whose a call is.

**Fix.** A call is not bet on if another listed service of the host had a connection open when it began.

**Cost.** Flow records prove less on busy hosts with several services.

**Test.** `Analyzing.FlowRecordsProveNoWaitWhileANeighbourHasAConnectionOpen`.

**Since then,** flow records [prove no `depends`](flows-give-an-unawaited-call-a-dependency.md), so this fix and its test are deleted.

# One resent SYN halved the rates from flow records

State: fixed

**Found by** an independent tester of flow exports (a model).

**How it showed.** `health` gave 20 calls a second for a true 40.

**Cause.** A span whose starts can't be timed has only counts of open connections. It passed for a span without calls, and so did any pooled connection.

**Fix.** In flow records an open connection counts as many unsure requests, so the rate is unknown.

**Cost.** Pooled calls have no rate from flow records, as on the map.

**Test.** `HealthMeter.OpenConnectionsHideRequestsOnlyInFlowRecords`.

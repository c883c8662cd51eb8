# `critical` gave far too few users' requests behind a host that only an exporter records

State: fixed

**Found by** an independent tester (a model), before `critical` was released.

**How it showed.** Every one of 37 requests a second passed a host with an exporter and no agent, on a pool. `critical` gave its service about 0.12. While no test had yet tied that host's calls to the service, its callee got 0, and no mark as a single point.

**Cause.** The estimate was capped by the map's best guess at the service's own rate, which there counts only new connections. And calls whose caller is in doubt added nothing.

**Fix.** The cap is the upper end of the rate's range. A service that only calls in doubt lead to gets "up to" its own rate. This does not mend the map's best guess itself.

**Test.** `Critical.UsersAreNotCappedByAGuessFromConnectionsNorRuledOutBehindACallInDoubt`.

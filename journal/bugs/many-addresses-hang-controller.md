# One host's calls to many addresses stopped the map

State: fixed

**Found by** an independent tester of the servers' storage (a model), on 0.4.0. A program called its host's service at 8,000 loopback addresses, and no version came after that.

**Cause.** For each reported call, the mapper visited each of the server's rows, and for each of those every call. Adding a server's row, and drawing the map, were each quadratic in the same way.

**Fix.** A host's rows for one service are gone through once for each report, and once for each section that is drawn.

**Test.** `Growth.EightTimesAHostsRowsTakeTheSameWorkForEachRow` counts the work at two sizes.

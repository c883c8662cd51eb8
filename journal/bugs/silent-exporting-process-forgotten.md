# An exporter's dead process was forgotten after five minutes
State: fixed

**Found by** an independent tester of the clients (a model). One of two line cards died. After one `silence` break, 7 of 7 spans were complete without its clients, and a day of those removes edges.

**Cause.** A silent stream was erased, and completeness asked only those that were left.

**Fix.** A stream that has carried flows is awaited until it is heard again, or another session sends its domain. Meanwhile spans are incomplete, its hosts hold nothing, and `/healthz` says so. No span was complete in the same case.

The domains that have had flows are kept with the templates, so a collector that restarts awaits them too. An operator retires one by deleting that file.
At first each domain was kept once. A tester of operations (a model) ran two processes with domain 0, as two softflowd have, and after a restart 9 spans were complete without the dead one. Now it is kept once for each process.

**Tests.** `Assembly.ASilentProcessIsAwaitedUntilItsDomainIsHeardAgain` and `ARestartedCollectorAwaitsAProcessThatDiedBefore`, `ARestartedCollectorAwaitsEachProcessOfADomain`, `AProcessThatWasReplacedIsNotAwaitedAfterARestart`.

**Cost.** An exporter that comes back with another domain ID has no complete spans until the file is deleted.

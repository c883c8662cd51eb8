# With two of five collectors gone, a restarted host went unread for nine minutes

State: fixed

**Found by** an independent tester of the servers under faults (a model). A new client was missing from the map, and the rules cut it.

**Cause.** Tests must take a host's spans in order, so the detector waited at a span that absent collectors might hold. Reading who called needs no order, but it waited too. The detector also waited for collectors that their peers had written off.

**Fix.** The rereader reads waiting spans for who called. Collectors say in each listing whom they have written off, and tests don't wait for those.
Excusing them alone would have passed the tester's script, and left the same gap when two collectors die together.
Queries and the mark on a restored map still count them as absent, since two of them could be running behind a partition.

**Cost.** A span that waits is read twice.

**Tests.** `Detecting.CallsAreToldWhileTestsWaitForAbsentCollectors` and `Machines.ThoseThatAreWrittenOffAreNotWaitedFor`.

# Replacing two exporting collectors' disks in turn lost exports

State: fixed

**Found by** an independent tester of the records (a model).

**How it showed.** An exporter sent to two collectors. Their disks were emptied in turn, each after every `/healthz` said 200, and the records that waited on both were lost.

**Cause.** Health counted only stored records. Those that still wait had one copy, and nothing said so.

**Fix.** A collector that takes exports, and begins on an empty or old disk in a site that is not new, is unhealthy for its longest `delay_seconds` and two spans. By then another has stored what it lost.

Another independent tester (a model) still lost about 900 of 2,900 records that way, once the delay had grown past its setting, and when the emptied collector restarted and forgot its wait. Both rested on the wait being long enough. Waiting records now have [a copy on a peer](exports-lost-uncounted.md), which needs no wait.

**Rejected.** Its peers' count of its lost records comes a second or two after it has caught up, which is too late.

**Cost.** Such a replacement takes 100 s by default.

**Test.** `Restoring.AnEmptiedDiskIsNotHealthyWhileItsExportsMayWaitOnOneOther`. On real processes, two runs kept 0 and 108 of 200 records before the fix, and one kept all after it.

The log of waiting exports was [deleted after 0.5.0](../exports-are-stored-first.md), with the tests that concerned it alone.

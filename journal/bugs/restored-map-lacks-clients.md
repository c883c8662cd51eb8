# Just after a restore, a perimeter left out a known client

State: fixed

**Found by** an independent tester (a model), once, for about 6 s (N9).

**Cause,** from reading. A restore publishes the saved map with today's date, and detectors only then read the later records. Nothing told a reader that the map was behind.

**Fix.** A restored version has `unread_since`, and `perimeter` warns by it. Each leader that finds it has every host's past read again. It drops the mark once that is done, no detector lags, and every shard has saved those reports.
A fixed wait would be wrong after a long outage.
At first `perimeter` only warned, since a refusal lasts as long as any site is down. But a script reads no warning, and would cut the client. So it now refuses, and `--deny-doubts unread` is the way out.

**Tests.** `Recovery.ARestoredMapSaysFromWhenItMayLackCalls`, `RestoredMap.IsMarkedUntil...` and `PerimeterTest.AMapThatWasJustRestored...`.

At first `start-afresh` set no mark, as it has no map to put one on. The head now carries it to the first version. `Controllers.AfterATotalLossTheyRefuseUntilToldToStartAfresh` checks that.

On real processes, a client that first called after the backup was missing for 15 s after the restore. The warning stood throughout, and went once the client was listed.

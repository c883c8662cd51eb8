# Old counts passed for new after an outage

State: fixed

**Found by** an independent tester of the core (a model), in three ways.

**How it showed.** After a detector's outage, a host that had died 157 s before had a current rate for 90 s. After a pause of 40 s, an ended `depends` edge was fresh again. After an agent's outage, a rate that had fallen from 20 to 2 read as 14.

**Cause.** The mapper dated each report by its arrival, so that a host with a slow clock would not seem silent. And a summary that straddled a gap had its counts spread over the newest seconds.

**Fix.** A report is dated by the one before it, plus the spans between them. Its date gains on its arrival only as fast as time passes, so a backlog keeps its age, and a slow clock is soon allowed for. Counts from before a gap still show that the call was made, but give no rate, and after a minute's gap each rate begins anew. The first version lacked that last step, and its test then read the old 20.

**What failed.** We weighed dropping those counts. A daily job's one call could then go unseen, and its edge be removed.

The ended edge still turned fresh after this fix, since a date may gain five seconds, and any gain passed for a new call. A call's date now moves only by over a quarter of its age (`CallGraph.AnOldCallThatIsToldALittleLaterIsNoNewOne`).

**Cost.** If a host's reports become five minutes later for good, its rates are unknown for about three and a half.

**Test.** `HostTraffic.ReportsThatWereHeldUpAreNotNewButThoseOfASlowClockBecomeSo` and `Rate.AfterAnOutageHasNoCountsFromBeforeIt`.

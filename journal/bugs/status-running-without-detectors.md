# A new leader said that sites were running though no detector was

State: fixed

**Found by** a tester (a model), as a lead, and repeated on real processes: 14 of 38 looks in the 10 s after a restart. Nothing was held meanwhile.

**Cause.** A leader gives detectors 3 s to report before it misses them, and the status took that patience for their presence.

**Fix.** Until one has reported, the status says so, and no site is running. The same case gives 0 of 32.

**Test.** `Term.NoSiteRunsBeforeADetectorHasReported`.

**Cost.** After a change of leader, `status` shows the sites as paused until the first detector reports. Holds and formats are as before.

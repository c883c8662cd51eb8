# An exemption did not follow a new process that started before the old one stopped

State: fixed

**Found by** an independent tester of the changes to limits and keys (a model).

**How it showed.** The exempt pay-8080, which had no unit, started anew on 8081, and the old process stopped 20 s later. pay-8081 was held. 0.4.0 does the same.

**Cause.** A program was compared with stopped ones only when it first appeared, and the old process was still running then.

**Fix.** The leader notes which of a host's services have a limit when a program first appears, and compares it with them again when one stops.

**What was rejected.** Passing the limit on at first sight would exempt every second server with the same command. Comparing all pairs would pass it to servers that had been there all along.

**What failed.** The first draft believed only a settled survey. It passed its unit test and failed on real processes, since an agent takes ten minutes to settle.

**Cost.** A later, unrelated server with the same command takes the limit when the exempt one stops or goes unseen, until it gets a budget of its own. [A later fix](new-leader-forgets-an-overlap.md) covers the time while both run, and a new leader.

**Test.** `OverlappingUnits.TheExemptionFollowsOnceTheOldProcessStops` and `OverlappingUnits.ANewAgentThatSawItStopIsBelieved`.

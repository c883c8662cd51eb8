# A restore took expired records for read ones

State: fixed

**Found by** an independent tester of the operator's tools (a model). With a retention shorter than the backup's age, `unread_since` went away, and the rules cut a job that had called minutes before.

**Cause.** The leader asked whether the detectors had reached the present, and not where they had begun.

**Fix.** With the end of a host's past, its detector tells how far records have expired or are in doubt, and where its site's records begin. The latter shows collectors that began anew, if they lack a span that the map has read.
The mark then stays until the gap is a day old, since rules answer for the last day's clients. The head keeps the gap's end, because a new leader would otherwise find a later expiry and begin the day again.

**Cost.** After such a restore, rules need `--deny-doubts unread` for up to a day.

**Tests.** `RestoredMap.*` and `Detecting.TheLeaderLearnsHowMuchOfAPastHadExpiredInAnySite`.

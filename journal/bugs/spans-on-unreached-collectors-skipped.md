# A detector skipped the spans on collectors that it could not reach

State: fixed

**Found by** two independent testers, of the history and of operations (models).

**How it showed.** A detector was cut from two of three collectors for 40 s, and 5 or 6 of 10 recorded clients never reached the map. So it was when both holders of a span, among five collectors, were down for 30 s.

**Cause.** A span that the listing lacked was taken not to exist, and a later one moved the cursor past it.

**Fix.** With two collectors out of reach, a host waits at its first missing span for 9 minutes, so that it can still be tested. It then goes on. The detector remembers for a day which spans went untested,
and lists their minutes again when one of those collectors is back, as for [late records](records-behind-the-cursor.md).

**Tests.** `Detecting.SpansOnTwoCollectorsThatAreOutOfReachAreWaitedFor` and `IfThoseStayAwayTheHostGoesOnAndTheyAreReadLater`.

**Cost.** While two collectors are away, a true gap in a host's records pauses its experiments for 9 minutes.

**A gap in the fix.** If they were away for longer, and the host's detector changed meanwhile, the skipped spans of over 15 minutes before were forgotten. No [sweep](records-behind-the-cursor.md) ends while a minute is only partly seen,
so the next detector now goes back to before the outage (`Detecting.SpansThatWereOutOfReachAreReadThoughTheDetectorChanges`).

**What the fix broke.** It counted collectors, so one dead machine with two of them stalled a host whose agent had restarted, as an independent tester of the fix (a model) found. It now counts machines
(`Machines.AListingLacksNoBatchWhileOnlyOneIsOutOfReach`). With two machines away, such a host's new clients still reach the map only after the wait.

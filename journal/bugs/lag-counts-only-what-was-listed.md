# A detector that was far behind reported a few seconds of lag

State: fixed

**Found by** an independent tester of the core (a model), who saw 3.5 s from a detector that was starved of CPU.

**How it showed.** On real processes, a detector that had not been able to list its site for 45 s reported 4.6 s. One that was only frozen for most of the time reported up to 41 s, so we infer that the tester's was missing its deadlines too.

**Cause.** The lag came from the oldest span that a pass had found. A pass that could list nothing found none, and so seemed up to date. Hosts whose reports the leader had not taken were left out of the pass, and so of the lag.
And only a pass's first span was timed, though later ones may be later still.

**Fix.** Where a pass can't tell what a host has, the host still owes what it owed before, and the lag is at least that span's age. Hosts that wait for the leader count too, and every span is timed.
The host's cursor alone would not do: a long silent host would give hours of lag at one failed listing.

**Tests.** `Detecting.LagGrows*`, `Detecting.ASilentHostAddsNoLagWhenItsSiteMissesOnePass`.

**Cost.** The lag also grows, and `DetectorBehind` fires, while a site's collectors or the leader are out of reach, or a silent host's records may be on two machines that are. The runbook says to look at `/healthz` first.

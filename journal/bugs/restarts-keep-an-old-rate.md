# Restarts of a detector kept an old rate current

State: fixed

**Found by** an independent tester that checks its own record of requests (a model).

**How it showed.** A call went from 12 to 24 a second, and the detector was then restarted every 30 s. After 175 s the rate was still 12, and it had never been unknown.

**Cause.** A restart loses the counts that aren't yet reported, and a new analyzer reports its first span at once. Any summary kept a host's rates current for 90 s, though one span can't move them.

**Fix.** A host's rates are as old as the last summary that ended two beats in a row, since one odd beat passes for a hiccup. A summary after an outage also counts, as nothing older is kept then. That date is saved, so a new leader doesn't renew it. Whether a host is silent is judged as before.

**What we rejected.** Going by the last beat alone would let one span keep the old rate for 90 s more. Forgetting rates at every gap would make them unknown after each restart.

**Cost.** Rates are unknown while a detector keeps restarting within 45 s. The mapper's saved state has one more field, and reads as before without it.

**Tests.** `Rate.IsNotKeptCurrentByTheFirstSummariesOfADetectorThatKeepsRestarting` was seen to fail. `Rate.StaysKnownThroughOneRestartOfItsDetector` shows the healthy case.

# One span could kill every detector in turn

State: fixed

**Found by** a review (a model), from reading. Nobody has found records that trigger it.

**Cause.** A pass caught only `Error`, and the analyzers use `at()`. Any other exception ended the process, and the host's next detector would start at the same span. A shard of the mapper had the same gap for a report, which a detector sends again to each new leader.

**Fix.** A pass counts the failure, passes over that span's tests, and gives the host a new analyzer, since the old one may be in any state. The span is still read for who called. The search for late records, the reading of trials and the shards now catch every exception too.

**Test.** `Detecting.ASpanThatMeetsADefectCostsOnlyItsOwnTests`.

# The alert for a refusing collector didn't fire for a full disk

State: fixed

**Found by** an independent tester of the operator's tools (a model). With one of three disks full, `ripplemap_collector_refusals_total` stayed flat, and the rule needs it to rise for 10 minutes.

**Cause.** It counted refused writes, but agents and peers that have heard of a refusal send none.

**Fix.** Telling a caller that it takes no records counts as a refusal too. A new gauge would have been plainer, but rules that operators have already installed would have stayed silent.

**Test.** `Restoring.AFullDiskKeepsCountingRefusalsThoughNobodySendsToIt`.

**Cost.** The counter rises several times a second for as long as the collector refuses, so its size says nothing of how many records were turned away.

# Agents' calls to a moved collector are listed as unexplained

State: open

**Found by** an independent tester of the operator's tools (a model), as a lead. On real processes, each of two hosts had one entry for a collector's old address after the move. The calls were really made, so the entry is only noise.

**Cause.** The cluster's own traffic is known by the addresses in the controller's config. The mapper remembers a call for longer than the config has its address.

**Tried.** Leaving out the calls whose owner is Ripplemap. These entries have no owner, so it was taken out again.

**Rejected**, without being built. Going by the port alone, or keeping former addresses for good, would hide a true server. If an agent didn't record its calls to collectors, rules around a collector that is a listed service could cut them.

**Test.** `KnownIssue.CallsToACollectorsFormerAddressAreUnexplained`.

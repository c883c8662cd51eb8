# Agents' calls to a moved collector were listed as unexplained

State: fixed

**Found by** an independent tester of the operator's tools (a model), as a lead. On real processes, hosts had an entry for a collector's old address after the move. The calls were really made, so the entry was only noise.

**Cause.** The cluster's own traffic was known by the addresses in the controller's config. The mapper remembers a call for longer than the config has its address.

**Fix.** The saved state has each socket that a node has had, and when the config lost it. Calls that were last seen by then, or within 5 minutes, are left out. A later call is listed, so a server that takes the place isn't hidden.

**Tried.** Leaving out the calls whose owner is Ripplemap. These entries have no owner.

**Rejected**, without being built. Going by the port alone, or by former addresses with no date, would hide a true server. If the calls were never kept, rules around a collector that is a listed service could cut them.

**Test.** `MovedNode.LeavesNoCallsUnexplainedAndHidesNoneToTheServerThatTakesItsPlace`.

**Cost.** One more list in the saved state. A node that moved before or with the upgrade isn't in it, nor one that the config gives by name and that changed its port.

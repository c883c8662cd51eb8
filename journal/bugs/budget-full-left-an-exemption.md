# `budget NAME full` reported 2% while an exemption stayed in force

State: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** The command said "at most 2% of its requests are held" of a renamed service that stayed exempt.

**Cause.** It printed what it had stored. An inherited limit could be lifted only under the old name, which after a split also lifted it from the service that had kept that name.

**Fix.** A budget replaces what its service had inherited until then. The policy notes the catalog's version with it, and each row the version at which it last inherited, so a budget from before a merger lifts nothing. The command then works out the limit in force, and says if a rule or an annotation keeps it lower.

**Rejected.** Letting any entry for the heir's name lift the inheritance. Merging an exempt service into one that had `full` would then have ended the exemption.

**Cost.** The command reads the catalog, and for a Kubernetes workload the map. An exemption needs neither.

**Test.** `Renamed.AnInstanceKeepsTheExemptionOfAnotherHostsUntilItGetsABudget`, and `Renamed.TheLimitThatABudgetLeavesInForceIsKnownAtOnce` for what the command reports.

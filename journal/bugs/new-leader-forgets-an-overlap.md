# An exempt program's new process was held while the old one ran, and for good after a failover

State: fixed

**Found by** the author of [the fix for overlapping deployments](overlapping-deploy-dropped-an-exemption.md) (a model).

**How it showed.** An exempt program starts anew on another port. The new process had the full budget until the old one stopped, and kept it if the leader changed meanwhile.

**Cause.** A limit passed on only from a program that had stopped, and only the leader's memory said which came first.

**Fix.** A later process that differs from a limited one in nothing but its port has that limit at once. For one in another unit or container, the footprint stores which limited services it may yet replace.

**Rejected.** Passing the limit on at once to every later program with that command needs no stored field, but one exempt nginx would exempt each container that runs one. Programs that start together may be adopted a step apart, so one that the agent had already seen is no successor.

**Cost.** A second server with the same command, which starts later and has no unit of its own, is not held until it gets a budget or a rule allows its port. Its survey is the same as a new version's.

**Test.** `Overlapping.TheNewProcessIsExemptAtOnceAndUntilItGetsABudget` and `OverlappingUnits.ANewLeaderKnowsWhichCameFirst`. They failed before the fix.

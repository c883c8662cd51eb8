# An exempt program's new process was held while the old one ran, and for good after a failover

State: fixed

**Found by** the author of [the fix for overlapping deployments](overlapping-deploy-dropped-an-exemption.md) (a model).

**How it showed.** An exempt program starts anew on another port. The new process had the full budget until the old one stopped, and kept it if the leader changed meanwhile.

**Cause.** A limit passed on only from a program that had stopped, and only the leader's memory said which came first.

**Fix.** A later program with a limited one's command has that limit at once, in any unit or container of the host. Programs that start together may be adopted a step apart, so one that the agent had already seen is no successor. Nor is one whose port, unit or container a rule allows. For those, the footprint stores which limited services they may yet replace.

**What failed.** At first a program in another unit or container was no successor either, so that one exempt nginx would not exempt each later container that runs one. But a new version has the same survey, and was held until a minute after the old one stopped.

**Cost.** A second server with the same command, which starts later on that host, is not held until it gets a budget. A rule that names it beforehand avoids that.

**Test.** `Overlapping.TheNewProcessIsExemptAtOnceAndUntilItGetsABudget`, `Adopting.AnExemptProgramsNewUnitOrContainerIsExemptAtOnceUnlessItCameWithItOrARuleNamesIt` and `OverlappingUnits.ANewLeaderKnowsWhichCameFirst`. They failed before the fix.

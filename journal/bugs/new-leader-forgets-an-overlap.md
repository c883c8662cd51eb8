# A limit is not passed on if the leader changes while an old and a new process both run

State: open

**Found by** the author of [the fix for overlapping deployments](overlapping-deploy-dropped-an-exemption.md) (a model).

**How it shows.** An exempt program with no unit starts anew on another port, the leader changes, and then the old process stops. The new one has the full budget.

**Cause.** Only the leader's memory says which came first. Footprints have no dates, so a fix needs a new stored field.

**Test.** `Overlapping.KnownIssueANewLeaderForgetsWhichCameFirst` is expected to fail.

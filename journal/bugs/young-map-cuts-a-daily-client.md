# Rules from a map of under a day need no acceptance

State: open

**Found by** a review of the manual's limits (a model), by reading.

**How it shows.** Rules that are written in a cluster's first day cut a nightly job that has not yet run. So do rules after an outage that hid a job's very first run.

**Cause.** No record shows a call that has not been made, and the map's age is no risk of its own.

**Why it is open.** The only cure is to write no rules for a day unless the operator accepts that. But 0.4.0's tutorial, and every script that follows it, writes rules from a healthy map that is minutes old, and those must keep working.
No test of the map can tell the two uses apart, so we did not build it. An acceptance that everyone must give on the first day would also stay in their scripts for good.
A [trial](../../docs/perimeters.md#checking-before-you-apply) that is left on for a day finds such clients. [A job that has run once](outage-forgets-a-daily-client.md) now outlasts outages.

**Test.** Expected to fail: `RiskTest.KnownIssueAClustersFirstMapNeedsNoAcceptance`.

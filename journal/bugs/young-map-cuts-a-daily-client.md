# Rules from a map of under a day need no acceptance

State: fixed

**Found by** a review of the manual's limits (a model), by reading.

**How it shows.** Rules that are written in a cluster's first day cut a nightly job that has not yet run. So do rules after an outage that hid a job's very first run.

**Cause.** No record shows a call that has not been made, and the map's age is no risk of its own.

**Fix.** The map lists the hosts with under a day of complete records. If all of a member's hosts are among them, its rules have the risk `young`, whose warning says when that ends.
One old host is enough, or else a cluster whose nodes come and go would always have the risk.

**Cost.** 0.5.0 left this open because scripts write rules from maps that are minutes old. They now need `--accept young`, or `RIPPLEMAP_ACCEPT=young`. An acceptance that stays in a script also covers a service that later moves to new hosts.
An outage that hides a job's very first run is still missed once the records add up to a day. A [trial](../../docs/perimeters.md#checking-before-you-apply) finds such clients.

**Test.** `RiskTest.AHostWithUnderADayOfRecordsMayNotHaveSeenANightlyClient`.

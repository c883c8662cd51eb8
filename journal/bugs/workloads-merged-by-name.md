# A unit and a container with one name were one service

State: fixed

**How it showed.** `cache.service` on one host and a container `cache` on another were adopted as one service, unless both were servers with unrelated commands. One's calls were then the other's, and a budget for one allowed holds on both.

**Cause.** The agent drops the kind from a name, and the controllers took equal names for one service.

**Fix.** A name belongs to the workload that had it first, as [the table of instances](../one-table-of-instances.md) shows. Any other gets its kind as a suffix. Where 0.5.0 had merged two, a unit keeps the name ahead of a container, and the other keeps the limits.

**Tests.** `Adopting.WorkloadsOfDifferentKindsNeverShareAName` and `WorkloadsThatSharedANameArePartedWithTheirLimit`.

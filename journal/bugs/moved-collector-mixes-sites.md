# Moving a collector to another site mixed the two sites' records

State: fixed

**Found by** an independent tester of the operator's tools (a model). The collector kept its address. Afterwards `flows query` reported a loss that had not happened, and printed about 35 records twice.

**Cause.** No call named a site. Former peers took the moved collector for their own with an empty disk, refilled it, and learned the other site's ledger from it.

**Fix.** Every call to a collector shows a `SiteBadge`, and one of another site is refused. Checking only peers would not do: an agent's acknowledged spans enter the ledger too.
The site's name alone would stop a site during a rolling rename, so the badge also has a hash of its collectors, and either may match. Programs of 0.4.0 show no badge, and are admitted.

**Cost.** Each call has two more headers.

**Test.** `SiteBadge.AMovedCollectorServesNobodyOfItsFormerSiteButARenamedOneDoes`.

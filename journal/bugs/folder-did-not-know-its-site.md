# A collector that moved brought its old site's records along

State: fixed

**Found by** an independent tester of the operator's tools (a model), who moved a collector to another site by the runbook. `flows query` reported a loss that never happened, and with `--partial` gave 250 lines for 200 connections.

**Cause.** The data folder didn't record its site, so the new peers adopted the old site's counts and batches.

**Fix.** The folder keeps its site and its peers' names. Comparing the site alone was the obvious fix, but renaming a site would then have emptied all of its collectors at once. The same peers under another name are a rename.
No peer in common is a move, and the old folder is set aside, not deleted. Anything between is refused, with the remedy for each reading.

**Tests.** `SiteFolder.*`.

**Cost.** One small file, `site`. The operator deletes the old folder. A folder from 0.3.0 takes the site in which it first starts, so don't move a collector in the same step as upgrading it.

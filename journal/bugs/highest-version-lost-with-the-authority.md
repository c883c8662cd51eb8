# The command line forgot the highest version when the authority changed

State: fixed

**Found by** an independent tester (a model), by reading.

**How it showed.** On real processes, every server lost its disk, and `map` refused version 1 as it had seen 101. After the authority was replaced, `map` printed version 2, and `restore --without-backup` found nothing to mend.

**Cause.** The note of the highest version was named by a hash of the authority's certificate, which a renewal or a replacement changes.

**Fix.** `init` keeps the first such hash in `authority/cluster-id`, taking it from the clients' folders if an older release wrote them. Once the authority has changed, it puts that in the clients' configs.
The authority's key would outlast only a renewal, and the controllers' addresses would confuse two clusters that follow each other on the same machines.

**The same mistake elsewhere.** An agent named its mark of having had plans in the same way, as an independent tester of the fix (a model) found. Servers that were rebuilt with new keys then started from version 1, and held an exempt service. Agents now get the ID too.

**Tests.** `UpTest.test_the_highest_version_is_remembered_when_the_authority_is_replaced`, `ClusterFolder.AgentsAndClientsKeepTheClustersIdWhenItsAuthorityIsRenewedOrReplaced`.

**Cost.** 0.3.0's commands and agents refuse a config with `cluster_id`, so upgrade them before the authority changes. A new cluster needs a new folder, not just new keys.

# Moving collectors dropped their edited retention, and records were deleted

State: fixed

**Found by** an independent tester of the operator's tools (a model). After three collectors with a raised `retention_minutes` had moved by the runbook, none of about 330 records was left, and every node was healthy.

**Cause.** The only way to move a node was to delete its folder, and with it every edit: `data_dir`, `flow_exports` and `page_tls` too. Adding collectors and removing the old ones lost the retention in the same way.

**Fix.** `init --move NAME` keeps the config, and renews only its certificates and listening addresses. A move still has to be asked for, since nodes without names take each other's when one is left out.
A new collector takes the longest retention among its site's configs, so the old steps and a replacement lose no records either.

**Rejected.** Keeping copies of the configs: an edit followed by the deletion is never seen by `init`. Having the collector refuse a shorter retention: it can't tell that from a wanted change.

**Tests.** `ClusterFolder.AMovedNodeKeepsItsEditedSettings` and `ANewCollectorKeepsRecordsAsLongAsAnyOfItsSite`.

**Limit.** `init` can't know an edit made only on a node's machine, or one in folders that are all deleted at once. A deleted folder loses its other settings.

**Cost.** One option. A new collector may keep records longer than `cluster.yaml` says.

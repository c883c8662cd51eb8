# `init --move` resets an edited page address, and ignores the new site's retention

State: fixed

**Found by** a retester of `init` (a model). The option is new in this release.

**How it shows.** A controller whose page listened on `127.0.0.1:8443` was moved, and other machines could then connect to it at the default port (2 of 2).
A collector that was moved to a site with a retention of 9,000 minutes kept its own 1,440. That was seen only in the configs, and would expire records early if all of a site's collectors came that way.

**Cause.** A move wrote every server's listeners afresh, as if nobody edits them. That also turned on a page that had been turned off. And "new to a site" was taken to mean "has no config yet".

**Fix.** One rule covers every listener: an address or a port follows the node only if it is the one that its old place gave it. A collector takes its site's longest retention whenever its config names another site, or none.

**Tests.** `ClusterFolder.AMoveChangesOnlyTheListenersThatWereNotEdited` and `ACollectorThatChangesSiteKeepsRecordsAsLongAsAnyThere`. Both fail without the fix.

**Cost.** A node that listened at a second address of its old machine keeps that setting, and fails to start with an error that names it. A trial's page on `127.0.0.1` can't be told from one that was put there, and follows the node.

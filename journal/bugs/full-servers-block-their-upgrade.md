# No `helm upgrade` could raise the bound of servers that were full

State: fixed

**Found by** an independent tester of Kubernetes and the operator's tools (a model).

**How it showed.** Two servers had reached `servers.nodeFolderMiB`. The upgrade that raised it restarted none, and failed after four minutes.

**Cause.** The hook took a server for broken only if a container had stopped. A full collector runs and leaves its peers unready, so each waited for the others.

**Fix.** The hook reads an unready collector's `/healthz`. One whose disk takes no records counts as broken. It is restarted once the others have run all its roles for 40 s, with ready controllers and etcd members.

**Cost.** The hook's pod must reach the servers' port 7421. If it can't, it waits as before.

**Tests.** `HooksTest.AnUpgradeRaisesTheBoundOfFullServers` and `AFullServerIsNotStoppedWhileAnotherIsAway`.

# A failed uninstall left a DaemonSet that erased the next install's data at each reboot
State: fixed

**Found by** an independent tester of Kubernetes (a model).

**How it showed.** The API server restarted during an uninstall. A new install had all the data, until the nodes restarted. Then the map and half the records were gone.

**Cause.** A deletion that was meant once was written as a DaemonSet, whose init container runs at each start of a node. One failed request ended the hook before it removed that.

**Fix.** The DaemonSet no longer mounts anything. Only `servers.deleteData` deletes, by a pod for each volume that never restarts, and only once all servers have ended. The volumes are
marked first, so an install refuses what an unfinished deletion has left. Requests are tried again for a minute.

A hook's Job also outlives a Helm that gives up, and so does its pod on a node that is down. So each install, upgrade and uninstall first ends the earlier Jobs and their pods, and a
sweeper in any namespace.

**Rejected.** Having the next install finish a marked deletion. 0.4.0's chart could have used the volumes in between, and an install would then delete live data.

**Cost.** An install of only agents now runs a hook too.

**Tests.** `HooksTest.AnInstallOrUpgradeEndsWhatAnUninstallLeftRunning`, `HooksOutlastARestartOfTheApiServer`, and `ADeletionThatIsCutShortReachesNoLaterInstall`, which kills the hook at each request in turn.

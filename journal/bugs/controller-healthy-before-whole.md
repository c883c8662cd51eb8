# A controller said ok before it held everything, and missed files that vanished

State: fixed

**Found** by reading, after a tester (a model) lost all records by replacing collectors on the word of their `/healthz`.

**Cause.** The controller reported a problem only if its last second of work had fetched something. A second spent on files that it had made it
healthy, with older ones still missing. Files deleted under it went unnoticed until the next full reading, up to six hours later, and the file `head`
until the next version.

**Fix.** From its start, a restore, or any file found missing, it is unhealthy until every file has been read. Four times a second it also looks for
its working files and the next 256 of the rest, so a million files take 17 minutes and an emptied folder is seen at once.

It is also unhealthy while too few others answer to store a second copy. A tester (a model) saw the last of three say ok.

**Tests.** `Controllers.TheLastOneInReachIsNotHealthy`,
`Chain.AReplicaIsNotHealthyUntilAllOfItIsChecked` and `FilesThatVanishUnderARunningControllerComeBackAtOnce`.

**Cost.** After a restart `/healthz` waits for the whole archive to be read, though the controller serves meanwhile. About 1,000 `stat` calls a
second.

# A returning collector's old pause undoes a resume

State: partly fixed

**Found by** an independent tester (a model).

**How it showed.** A collector died just after a pause that was given while etcd was down. It returned after 101 more pauses and resumes, and the cluster paused.

**Cause.** The settings list their last 100 pauses, and any other pause that a collector had passed for a new one.

**Fix.** The settings' last 500 commands, which have the pauses' IDs, count too. An older pause still can't be told from one that was never taken in, so it pauses the cluster, which is the safe side.

**Rejected.** The replicas' test for forgotten pauses needs settings that took the pause in, and this collector died before it got any.

**Cost.** A search of the commands for each pause that a collector has.

**Test.** `Testimony.APauseThatOnlyTheCommandsStillListIsNotNew`, which failed before the fix. `KnownIssueAPauseThatTheCommandsNoLongerListIsNotNew` shows what is left.

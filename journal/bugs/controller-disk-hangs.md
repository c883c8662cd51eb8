# A controller with a hung disk kept taking its shard back

State: fixed

**Found** by an independent tester of versions and history (a model), with a stopped bindfs. The shard hung for 60 s, moved, went home a minute later
and hung again. Experiments were paused in 39 of 102 looks at `status`, and `/healthz` was 200 throughout.

**Cause.** The probe before a shard's return touched no disk, and the one thread that reports on the disk was the first to hang.

**Fix.** Every call to the disk is timed, and a thread that makes none reports one that has taken over 10 s. While that lasts, further calls fail at
once, and the controller refuses shards and the lead. The same case then gave 0 pauses in 121 looks, and no ok.

**Rejected.** Writing a file in the probe: each probe would leave another thread hanging, and `/healthz` would still lie.

**Test.** `WatchedDisk.WhileOneCallHangsOthersFailAtOnceAndTheControllerIsUnhealthy`.

**Cost and limits.** A disk that is merely that slow loses its controller the lead. A shard that is already in the hung call still takes 60 s to move.
If the leader's disk hangs, publishing stops for about 3 s at the change of leader, or for 12 s if it must read a new catalog: 10 s to notice, and 2 for its lease. No version went back in either trial, and `pause` took under 2 s.
A command that reads the catalog there waits 20 s before it asks another controller. `status` names the disk only if that controller answers it.

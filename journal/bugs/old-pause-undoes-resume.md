# A returning controller's old pause undid a resume

State: fixed

**Found by** an independent tester of the servers' storage (a model), on 0.4.0. A controller died just after it had synced a pause. After 100 more pauses and a resume it came back, and the cluster paused.

**Cause.** The settings list only their last hundred flags, and one that they didn't list was taken for new.

**Fix.** The settings that a replica keeps beside a flag tell that it was taken in. If those in force build on them, the flag is dropped. No format changes.

**What lost.** A revision in each flag. One from an etcd that has gone back in time could have passed for older than a resume, and so have lost a confirmed pause.

**What remains.** A flag that was stored while etcd was away has no such settings beside it, and can still pause again after a hundred later pauses.

**Test.** `MissingPauses.AFlagThatWasTakenInLongAgoIsNoNewPauseButAnotherIs`.

# `pause` failed while the cluster waited for `restore`

State: fixed

**Found by** a tester of the operator's tools (a model), as a lead, and repeated on real processes. Nothing is held then, but holds began with the restore, and an operator had no way to prevent that.

**Cause.** A pause needed the settings in force, as every command does.

**Fix.** A pause builds on whatever etcd has, or else on the controller's or the collectors' copy. That may be [a fork](settings-forked-on-old-disks.md), and every takeover and restore keeps a fork's pause.
A controller whose earlier pauses are among the lost changes signs as a new author, or its pause would pass for one of those.

**Rejected.** Joining the newest settings first would hide from the next leader that two catalogs had forked.

**Tests.** `Controllers.APauseWhileTheyWaitForARestoreOutlivesIt` and `APauseOnOldSettingsOutlivesTheReturnOfTheNewest`.

**Limit.** If no server has any settings left, `pause` still fails and says why.

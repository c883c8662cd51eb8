# `pause` failed while the cluster waited for `restore`

State: fixed

**Found by** a tester of the operator's tools (a model), as a lead, and repeated on real processes. Nothing is held then, but holds began with the restore, and an operator had no way to prevent that.

**Cause.** A pause needed the settings in force, as every command does.

**Fix.** A pause builds on whatever etcd has, or else on the controller's or the collectors' copy. That may be [a fork](settings-forked-on-old-disks.md), and every takeover and restore keeps a fork's pause.
A controller whose earlier pauses are among the lost changes signs as a new author, or its pause would pass for one of those.

**Rejected.** Joining the newest settings first would hide from the next leader that two catalogs had forked.

At first it still failed if no server had any settings left, or the collectors that had them were off. Nothing is held then either, but on real processes the restore that followed was not paused.
Such a pause is now a mark in etcd, in the place of the settings. Whatever puts the first settings in force, be it a founding, a takeover, `restore` or `start-afresh`, compares that key and adds the pause.
Making up empty settings instead would have spread a cluster with no catalog to the collectors.
An independent tester (a model) found the same, and that `restore` then lost an exemption newer than the backup without a word. Nothing is left that knows of it, so `restore` now says that. It doesn't pause by itself, since it must give back what the backup has.

**Tests.** `Controllers.APauseWhileTheyWaitForARestoreOutlivesIt`, `APauseOnOldSettingsOutlivesTheReturnOfTheNewest` and `PauseWithNoSettings.*`.

**Cost.** One flag in the settings' format. A pause on old settings makes the next takeover raise the revision, so a command that races it must be run again.

**Limit.** Only etcd has the mark until then, and a leader of 0.3.0 ignores it. Without a quorum in etcd, `pause` fails and nothing is held.

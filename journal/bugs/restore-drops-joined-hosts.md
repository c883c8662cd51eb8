# A restore dropped the hosts that had joined since the backup

State: partly fixed

**Found by** a review of the manual's limits (a model).

**How it showed.** After a total loss, each such host went unmapped until someone joined it again.

**Cause.** Only the catalog was asked whether a host had joined, though its certificate proves that.

**Fix.** An agent that calls with a good certificate from a join, and that the catalog lacks, is listed again. The backup's budgets are older too, and the restore pauses for those.

Our first version passed its unit test and did nothing on real processes, where controllers had a reviewer of pods' tokens even with no cluster to watch.

**Still open.** A pod's certificate looks the same, so controllers that watch Kubernetes list nobody this way.

**Cost.** The certificate names no site, so the host's word is taken for that.

**Test.** `Door.AHostThatJoinedAfterTheBackupIsListedAgain`. It fails with the fix undone. The scene `restored` in `joining_scenes.py` checks it on real processes.

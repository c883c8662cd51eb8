# A restore dropped the hosts that had joined since the backup

State: partly fixed

**Found by** a review of the manual's limits (a model).

**How it showed.** After a total loss, each such host went unmapped until someone joined it again.

**Cause.** Only the catalog was asked whether a host had joined, though its certificate proves that.

**Fix.** An agent that calls with a good certificate from a join, and that the catalog lacks, is listed again. The backup's budgets are older too, and the restore pauses for those.

**Still open.** A pod's certificate looks the same, so controllers that watch Kubernetes list nobody this way.

**Cost.** The certificate names no site, so the host's word is taken for that.

**Test.** `Door.AHostThatJoinedAfterTheBackupIsListedAgain`. It fails with the fix undone.

# A restore dropped the hosts that had joined since the backup

State: fixed

**Found by** a review of the manual's limits (a model).

**How it showed.** After a total loss, each such host went unmapped until someone joined it again.

**Cause.** Only the catalog was asked whether a host had joined, though its certificate proves that.

**Fix.** An agent that calls with a good certificate from a join, and that the catalog lacks, is listed again. The backup's budgets are older too, and the restore pauses for those.

Our first version passed its unit test and did nothing on real processes, where controllers had a reviewer of pods' tokens even with no cluster to watch.

A pod's certificate looked the same, so at first controllers that watch Kubernetes listed nobody this way. A certificate now says in its subject if a token earned it. One from 0.4.0 doesn't, but the backup that an upgrade begins with has those hosts. The agent's own word would have let a pod make its node a plain host.

**Cost.** The certificate names no site, so the host's word is taken for that.

**Test.** `Door.AHostThatJoinedAfterTheBackupIsListedAgain`. It fails with the fix undone, and so does `SoIsItBesideKubernetesButNoPodsNode`. The scene `restored` in `joining_scenes.py` checks the first on real processes.

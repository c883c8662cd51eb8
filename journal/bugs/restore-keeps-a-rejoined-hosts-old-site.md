# A host that joined again in another site after the backup stayed in the old one

State: fixed

**Found by** an independent tester of Kubernetes and the operator's tools (a model).

**How it showed.** After the restore, `status` had no word from a running agent, and paused its old site.

**Cause.** The agent's check-in gave the catalog its later key, but not the site of that join.

**Fix.** A later key from a token gives a joined host its site too. A key that is already known can't move its host.

**Cost.** The certificate names no site, so the host's word is taken for that.

**Test.** `Door.AHostThatJoinedAgainAfterTheBackupGetsItsNewSite`.

# Without etcd, an outdated pause undid a resume

State: fixed

**Found by** an independent tester of the servers under faults (a model), on 0.4.0. A pause that named a revision from before a resume got 200 while etcd was away.

**Cause.** Only etcd's settings were compared with the revision.

**Fix.** Without etcd, those on the controller's own disk are. Asking the other replicas too would make a pause wait for one that is frozen.

**Test.** `Controllers.WithoutEtcdAPauseFromBeforeAResumeIsStillRefused`.

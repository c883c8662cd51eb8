# Restarting nodes in the order that `init` listed them stalled

State: fixed

**Found by** an independent tester of the operator's tools (a model), as a lead: shrinking etcd from two members to one took 75 s.

**Cause.** The list was alphabetical, so a controller came first. It can't be healthy until etcd's last member has its new config, so the wait ended only when the operator gave it up.

**Fix.** etcd's members are listed first, and the runbook says to follow the list.

**Test.** `ClusterFolder.ListsEtcdsMembersBeforeTheControllersThatNeedThem`.

**Cost.** None.

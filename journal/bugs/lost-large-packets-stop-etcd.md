# One machine that lost large packets left the cluster without a leader

State: fixed

**Found by** an independent tester of the servers (a model), on 0.4.0. etcd's leader lost its packets of over 1,400 bytes. Nothing was committed, and all members answered 200.

**Cause.** Supervisors judged etcd by a read, which needs only heartbeats.

**Fix.** Each supervisor commits a long entry once a second. If no member can, the leader's supervisor ends its etcd, and the others elect another.

**Cost.** Each member adds 2 kB a second to etcd's log.

**Test.** `Steering.ALeaderThatCommitsNothingLeavesOnlyIfTheOthersCanElectAnother`.

# A new member that could not run took an only etcd member's quorum

State: fixed

**Found by** our own review of [the design](../disposable-etcd.md) (a model).

**How it showed.** A second member's raft port was taken. The first member lost its quorum whenever the second took a seat, and founded etcd anew.

**Cause.** A new seat had a vote at once, and two votes need both.

**Fix.** Beside a single voter, a member joins as a learner, and asks for its vote once it runs. etcd admits one learner, so a second joiner waits one try, and then removes the first one's seat. Beside two or more voters a new vote costs no quorum, and nothing has changed.

**Cost.** If two members join an only one together, one of them takes a second longer.

**Test.** `EtcdMembers.AnOnlyMemberIsNotDisturbedByOneThatCannotRunAndStillGrows`, which failed before.

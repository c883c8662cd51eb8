# A reboot of one etcd member and a lost disk on another stopped the cluster

State: partly fixed

**Found by** an independent tester of versions and history (a model). A rebooted member joins again empty. If a second member lost its disk after the first had asked for its vote, and before it got it, there was never a quorum again.

**Cause.** The lost voter is refilled only while a third member says that it is joining. That one stopped saying so at its first request, which may succeed unheard, and didn't begin again when etcd plainly refused.

**Fix.** It is joining again after etcd's answer that it is not in sync, which comes before anything is proposed.

**Still open.** The disk may be lost during a request, which then gets no answer, or the joining member's supervisor may restart. We weighed refilling whenever the last voter's log is as long as the joiner's. But if the joiner did get
its vote, it and the empty member could elect it while cut from the last voter, and lose entries. So they wait, and the runbook's steps for lost disks apply.

**Tests.** `EtcdMembers.AMemberThatIsRefusedItsVoteIsStillJoining`. `KnownIssue.ALostDiskIsRefilledWhileAnotherMembersVoteIsInDoubt` shows what is open.

**Cost.** It relies on the wording of one of etcd's errors. With another wording, members wait as before.

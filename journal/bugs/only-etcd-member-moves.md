# A cluster's only etcd member stayed unhealthy after a move

State: fixed

**Found by** an independent tester of the operator's tools (a model), as a lead. On real processes it served, but answered 503 for as long as we watched, and no second member could join.

**Cause.** Its seat kept the old address. A moved member gets a new seat from the others, and there were none. It took its own seat for that of a removed member, which etcd refused to remove.

**Fix.** An only voter gives its seat its present address.

**Test.** `EtcdMembers.AnOnlyMemberTakesItsSeatAlongWhenItMoves`.
A first version failed while shrinking to one member: killed before any later write, a member had not saved that a removal was committed. Controllers write all the time, so the test does too.

**Cost.** None.

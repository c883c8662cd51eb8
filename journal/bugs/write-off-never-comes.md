# Two lost collectors were never written off

State: fixed, as far as it can be

**Found by** a tester of the outside check (a model), by reading.

**How it showed.** One collector dies, and the others copy its records again. A second dies before the survivors' next pass. Neither was ever written off, so tests waited at each missing span.

**Cause.** Only a peer that answered could vouch that it had done without another, so each write-off waited for the other.

**Fix.** A lost peer's last answer counts, until there is a sign that the collector it did without has returned. Survivors that never heard that answer still wait, since both copies of a record may be on the two lost disks.

**Why no rule can mend that.** In one history A dies, and then B. In another, A is only cut from the survivors, stores a last record with B, and then both die. The survivors get the same messages in both. To write the two off is right in the first, and gives a short answer as whole in the second.
The record's sender is no help, since an exporter keeps nothing and an agent may have died too. Only an operator can give those disks up.

**Cost.** A set of names for each peer, in memory.

**Test.** `PeerView.ALostPeersLastWordCountsTowardsAWriteOff`. It failed before the fix. `KnownIssueTwoPeersThatDieInTurnAreWrittenOff` shows what is left.

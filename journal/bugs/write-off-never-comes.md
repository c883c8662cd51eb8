# Two lost collectors were never written off

State: fixed

**Found by** a tester of the outside check (a model), by reading.

**How it showed.** One collector dies, and the others copy its records again. A second dies before the survivors' next pass. Neither was ever written off, so tests waited at each missing span.

**Cause.** Only a peer that answered could vouch that it had done without another, so each write-off waited for the other.

**Fix.** A lost peer's last answer counts, until there is a sign that the collector it did without has returned. Survivors that never heard that answer still wait, since both copies of a record may be on the two lost disks.

**Cost.** A set of names for each peer, in memory.

**Test.** `PeerView.ALostPeersLastWordCountsTowardsAWriteOff`. It failed before the fix.

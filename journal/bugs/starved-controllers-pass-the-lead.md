# Controllers that were all short of CPU passed the lead round

State: fixed

**Found by** the [outside check](../outside-check-of-pulses-and-leases.md), where it made one recovery take over a minute.

**Cause.** A leader whose renewals were slow assumed that another would do better. Each of the three did so in turn, and each takeover cost more CPU than the leader had lacked.

**Fix.** A follower sees from etcd how long the leader's renewals take. After a slow one it does the same work itself, and if it is three times as quick twice in a row, it puts an offer in etcd. A leader gives way only to a fresh offer.
A rest for the whole cluster would have been less code, but it allows one needless takeover, and then forbids a useful one. To subtract the thread's own wait for a CPU would miss the peers' and etcd's.

**Test.** `Lease.ASlowLeaderStaysUntilAFollowerIsMuchQuicker`. A leader that is too starved to renew within its lease still loses it, as it must.

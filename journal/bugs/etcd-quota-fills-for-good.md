# A script that set many budgets filled etcd, and nothing could be paused again

State: fixed

**Found by** an independent tester of the core (a model). About 7,400 `ripplemap budget` calls in 8 minutes, within the limit on budgets, filled etcd's 2 GiB. From then on `pause`, plans and publishing failed, also after restarts, and every `/healthz` said ok.

**Cause.** Each command stores all the settings, up to 256 KiB, and etcd kept every value for 5 to 10 minutes. The limit measured one value, and not what etcd keeps of it. A full quota raises an alarm that refuses all writes until somebody clears it.

**Fix.** etcd keeps the past for 30 to 60 s, and has no quota, so the space is used again and no burst can stop writes. A supervisor clears an alarm that an older release has left.

**Weighed.** Keeping the quota needs a defragmentation to get back under it, which blocks the member. Storing one key for each budget is a new format, and a pause would no longer be one comparison with all that its author saw.

**Tests.** `EtcdMembers.OldValuesAreSoonForgotten` and `TakeWritesAgainAfterAQuotaWasFull`. Both fail without the fix.

**Cost.** A compaction every 30 s. Only the rate of commands bounds etcd's file: a minute's worth of them. A file that has grown doesn't shrink.
No quota ends a long run of the largest commands, and etcd keeps at least its last 5,000 entries in memory: a tester (a model) saw a member take 2 to 3 GB. That was before [snapshots came sooner](long-etcd-log-blocks-restart.md), and was not measured again.

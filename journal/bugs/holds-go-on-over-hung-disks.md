# Holds went on for up to 6 s after two collectors' disks hung

State: fixed

**Found by** an independent tester of the history (a model), who froze two of three collectors' file systems just after a span was stored. Holds went on for 4.1 to 5.8 s, where the promise is 2 s. 0.3.0 did it too.

**Cause.** A heartbeat renews the agent's permit, and touched no disk. An idle disk's hang showed only once the next batch had been stuck for 3 s.

**Fix.** A disk that has not synced for 0.2 s syncs one byte. A heartbeat is answered only if both the collector's disk and a peer's have finished a sync in the last 0.38 s, and otherwise waits.
The peer still answers at once, and only says that its disk is unproven. If it waited, a slow disk would pass for a dead machine, and get batches sent twice.

**Test.** `Durability.NoHeartbeatIsAnsweredWhileTwoIdleDisksHang`.

**Cost.** Five small syncs a second on an idle disk. Where syncs take 0.6 s or more on all disks, holds pause now and then. An idle disk that fails is now noticed at once, and needs a restart like a busy one.

# A damaged `account` passes for a lost disk

State: fixed

**Found by** the outside check (by a model), in one run.

**How it showed.** A collector restarted with damaged files. It counted 156 exports as `lost disk`, though they were stored, and didn't count the 4 that were sent while it was down.

**Cause.** An account that can't be read is replaced by one with a new log's number, so the peers report the old log as lost. The streams' last numbers were in the same file.

**Fix.** The file has two copies in different blocks, as the tally has. If both are gone while the log is there, the new account says that the log's earlier number is unknown. It then takes no peer's word for a lost log, since the log counts its own damage, and the outage shows as an uncounted gap.

**Rejected.** Peers could keep the streams' numbers, but those would travel with each of their calls, three times a second.

**Cost.** The file is twice as long, and at least 4 KiB. It needs no further sync.

**Tests.** `Outage.DamageToOnePlaceInTheAccountCostsNoCount` and `ALogThatOutlivesItsAccountIsNoLostDisk`, which failed before the fix. On real processes, 200 stored records had counted as `lost disk`. Now none does, and the 20 of the outage are counted.

The log of waiting exports was [deleted after 0.5.0](../exports-are-stored-first.md), with the tests that concerned it alone.

# What a `calls` from `dedicated` must know

**The problem.** A `drives` and a declaration together make a `calls` edge. In 0.6.0 the mapper asked only whether the hosts were dedicated *now*, and looked for a contradiction in rows that two shards in three didn't have.

## What must be known

For each host of the evidence (`engine/mapper/claims/dedication.h`):

1. The declaration was in force from before the first span of the evidence.
2. The host's summaries have been read up to the proof, by the service's own shard, with all of their flows.
3. None of them since that first span shows another server at work.
4. No kernel has named only other programs as the callers of that callee.

The edge stands while the hosts that still have the service keep their declarations, and 3 and 4 hold. While a kernel names callers, only 4 is judged. A `drives` that fails only 1, or 3 for a contradiction that ended five minutes ago, is tested again.

## The options

| Question | Chosen | What lost |
| --- | --- | --- |
| Where to judge | The summary of a dedicated host goes whole to every shard, and each keeps three times and the kernel's word for its own services' hosts | Sending every host's unlisted rows to all shards triples the cost of a port scan. The analyzer doesn't know the cluster's own sockets |
| An earlier `drives` | It is tested again | Doubting it at the catalog's change would make a true edge stale |
| What a host may call of its own | Ripplemap's ports, and five connections with one more each minute. No open connection, and UDP counts | Any call at all withdrew true edges. Half a connection a second, as for other machines, would let through a helper whose connections are reused for a few seconds |
| The kernel's word | It is taken for each callee apart | Any other program's call would withdraw everything, since every host has a resolver and a package manager |

**The cost.** The `calls` comes with the first summary after its `drives`, so up to a minute later. A host with a local DNS cache, or one that is scraped locally at another port than Ripplemap's, now keeps only its `drives`.

**One shard and three.** Each scene of the mapper's tests now runs in one shard and in three, from the same saved state, and the maps must be equal. That showed one more difference, which is left. A host's shard can't tell that another shard's edge or row accounts for a call with no known owner, so it lists that call as unexplained too. It claims nothing, and the comparison leaves those entries out.

**What is left.** A helper in a container whose flows no exporter shows contradicts nothing. An agent's metrics on another port than 7400 count as another server, if they are scraped locally.

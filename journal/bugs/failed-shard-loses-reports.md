# A shard that works nowhere for over 3 minutes loses reports

State: open

**Found** by reading. The test breaks one of three shards on every controller for 3 minutes. The proof that it was sent first never reaches the map. Nor would the clients in those reports, until they call again.

**Cause.** The leader keeps a shard's reports in memory until it has saved them, and drops them after 3 minutes to bound that memory. It then tells the detectors that those spans are saved.
A dead controller doesn't cause this, as its shards move within seconds. It takes a shard that fails everywhere while another works.

**What was considered.** Neither was built.

- Not calling the spans saved, so that detectors read them again. A host has one position for all shards, and it goes back only under a new leader. So all hosts' live analysis would wait behind the replay.
- Keeping only the dropped reports' sightings. They too grow without bound, unless the leader merges them, and it passes reports on without parsing them.

**Test.** `KnownIssueOfShards.AShardThatFailsForOverThreeMinutesLosesNoReport`.

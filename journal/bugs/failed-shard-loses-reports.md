# A shard that worked nowhere for over 3 minutes lost reports

State: fixed

**Found** by reading. The test breaks one of three shards on every controller for 3 minutes. The proof that it was sent first never reached the map. Nor did the clients in those reports, until they called again.

**Cause.** The leader keeps a shard's reports in memory until it has saved them, and dropped them after 3 minutes to bound that memory. It then told the detectors that those spans were saved.

**Fix.** Reports are dropped only past 512 MiB, and from then on no span counts as saved. Once the shard has saved again, the leader ends its term. The next one's detectors go back to the last saved span,
and the shard takes who called from each report that it had passed.

**Rejected.** Going back within the term: a detector's request that is under way would move the position forward again.

**Tests.** `Sharding.AShardThatFailsForOverThreeMinutesLosesNoReport` and `ReportsThatWereTooManyToKeepAreAskedForAgain`.

**Cost.** Up to 512 MiB at the leader. Past that, one change of leader, a pause while the records are read again, and the dropped reports' evidence, which later trials replace.

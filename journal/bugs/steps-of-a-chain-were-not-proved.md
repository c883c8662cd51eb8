# The stored evidence of a `depends` didn't prove it

State: fixed

**Found by** a review of the design (a model), by reading.

**How it showed.** Only a chain's first step had a statistic. The others passed at odds of 150 to 1, pooled over all routes, and were not stored. Pulses proved direct calls by guards with lower thresholds, which a lock in the caller's own process or a retry could pass.

**Cause.** Each deceptive scene had earned a guard, and only the first bet was held to the false rate.

**Fix.** Each relayed trial carries the bet on every step's own coin. Each chain of services is a test, and all of its steps must reach the full threshold. The record has every step and both guards, and `verify` checks them. Proofs by pulses are deleted, with the spectrum of arrivals and their other guards.

**What failed.** We expected to lose a third of the pairs, and lost about a tenth.

**Cost.** On 120 simulated services after an hour, 216 dependencies are proved where 244 were. A wait that over 2 ms of work follows can no longer be proved. A busy link relays up to three times as many trials.

**Test.** `Steps.*`, `Following.OnlyHeldRepliesProveAnEdge` and `Verifying.AChainNeedsEachStepAtTheFullThresholdAndItsTraces`.

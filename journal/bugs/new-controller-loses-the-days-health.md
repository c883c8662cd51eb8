# Adding a controller lost the saved day of health

State: fixed

**Found by** an independent tester of Kubernetes (a model).

**How it showed.** After a `helm upgrade` from three controllers to four, the day began anew. The first saves also came after over eleven minutes, where ten are promised.

**Cause.** The shards of a new split read the old ones' health, but their first save dropped it from the head. They wrote their own only after 20 checkpoints, and the upgrade's next restart came sooner. Each checkpoint comes a little over 30 s after the last.

**Fix.** A shard that inherits health saves it with its first evidence, and then at every 15th checkpoint.

**Test.** `Sharding.ANewSplitSavesTheDaysHealthAtOnce`.

# A new collector did not inherit `message_retention_minutes`

State: fixed

**Found by** a tester of the operator's tools (a model), by reading.

**How it showed.** A site whose collectors were replaced one by one would fall back to 15 minutes, and thin the messages that it had been told to keep.

**Cause.** `init` passed on only `retention_minutes`.

**Fix.** It passes on the longest of each.

**Test.** `ClusterFolder.ANewCollectorKeepsMessagesAsLongAsAnyOfItsSite`.

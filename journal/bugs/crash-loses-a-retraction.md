# A controller's crash lost a retraction

State: fixed

**Found by** an independent tester of the connectors (a model), in two runs of four.

**How it showed.** A late exported record came while the controller was down. Its span became incomplete, but the `depends` edge that had just been proved stayed fresh.

**Cause.** Claims are saved with each version, and the number of the last span taken only every half minute. The new leader, and the detector that it sent back, both took the span for one that no claim had used.

**Fix.** A detector reports every retraction, and the mapper doubts claims by their own times alone.

**Test.** `Retraction.DoubtsOnlyWhatWasProvedSinceItsSpan`, whose saved span is now older than its claim.

**Since then,** flow records [prove no `depends`](flows-give-an-unawaited-call-a-dependency.md), so this fix and its test are deleted.

The log of waiting exports was [deleted after 0.5.0](../exports-are-stored-first.md), with the tests that concerned it alone.

# One crash lost exported calls that were stored twice, and nothing counted them

State: fixed

**Found by** a tester (a model), with real processes. A reviewer (a model) found the missing note and the missing batch by reading.

**How it showed.** A host called 40 unlisted servers so near that both directions started in one millisecond. The collector had learnt those servers, and was killed while one more call to each waited. None of the 40 was listed or counted.

**Cause.** The design took the stored flows for all that a finisher needs. But a flow's fate also depends on the servers found in the last hour, on the earlier parts of its connection, and on whether its exporter shows answers. The collector's next run lacked the same. The finisher's drops went to metrics that nobody showed. A run with no note in its last minute passed for finished, and so did a listed batch that was not found.

**Fix.** See [the decision](../what-a-run-leaves.md). Notes carry what a run learns, the finisher rehearses on judged flows, and it counts the drops after the run's checkpoint. It searches the whole run for a note. With none, it counts the flows as `lost disk`, and judges them if the note turns up. A batch that is not found stays out of the hash of what is finished, and counts as a gap.

**What the model test found.** A run on a new disk forgot that its exporter shows answers, so unanswered clients got another doubt. Notes now pass that on too.

**What is left.** A run passes on its open connections only through its own finisher. So after a clean stop, an outage of over 30 s or two crashes within two delays, a later part with no TCP flags can be listed as one more start, in an incomplete span. The call is the same. A crashed run's last flows are never thinned: a finisher's word could thin batches that only the lost disk had, before anyone has judged them.

**Cost.** A finisher reads about twice the flows, and an hour of notes. Flows are thinned one delay later. A starting collector judges nothing until it has read its legacy, for 10 s at most.

**Test.** `CrashModel.*` and `Crashing.*`.

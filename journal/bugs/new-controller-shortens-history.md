# A new controller could delete the history that the others kept

State: fixed

**Found by** an independent tester of the operator's tools (a model), by reading.

**How it showed.** `cluster.yaml` has `history_days: 30`, and the configs were raised to 400 by hand. A controller that was added got 30, which counts once it leads.

**Cause.** Only collectors took their retention from their peers.

**Fix.** A new controller gets the longest that any other has.

**Cost.** To shorten the history, edit every controller's config.

**Test.** `ClusterFolder.ANewControllerKeepsAsLongAHistoryAsTheOthers`. It fails with the fix undone.

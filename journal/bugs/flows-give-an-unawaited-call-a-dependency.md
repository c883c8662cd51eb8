# Flow records give `depends` for a call that nobody awaits

State: fixed

**Found by** our own [count of false claims](../counting-false-claims.md), as one of 306 `depends` from flow records.

**How it showed.** In a random simulated scene, one of a service's endpoints starts two calls and answers at once. The map says that it depends on their callee. The scene alone gave that edge on 9 of 16 seeds, within half an hour. It was not run on real processes.

**Cause.** We ran variants of the scene, each on 8 seeds for 20 minutes. The scene gave the edge on 4, and so did one without its commits. It never came with random arrivals, with one call in place of two, or with no requests to the service's other endpoint. Nor did it come in 24 runs on agents' records.
So it takes a client that sets off both endpoints in step. We infer that the trace gives one request's calls to the other, whose connection's end passes for an answer. We did not follow single trials.

**Fix.** Flow records give no `depends`, no gain and no bound. Four earlier fixes had each guarded one way in which a connection's end is no answer. At 306 claims in 72 runs, no further guard could be shown to reach none false in 30,000.
Those guards are deleted, with the agent's reports of late closes, the trace for coarse clocks, and the doubt after a retracted span. A stored edge goes stale at the upgrade, and is withdrawn if only flow records come from its service's hosts.

**Wrong guess.** That the periodic commit was needed.

**Cost.** Hosts that only an exporter records lose their `depends` edges. Their calls are listed as before. The agent's code for holding a connection's last reply is still there, though no test orders such holds now.

**Test.** `Analyzing.AConnectionsEndIsNoAnswer`, `Depends.IsNeitherClaimedNorBoundedFromFlowRecords`, `DoubtedDependency.IsWithdrawnIfOnlyFlowRecordsCouldTestIt`, and the scene itself, which failed before: `FlowRecords.GiveNoDependencyForACallThatNobodyAwaits`.

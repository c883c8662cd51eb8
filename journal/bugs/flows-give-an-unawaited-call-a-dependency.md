# Flow records give `depends` for a call that nobody awaits

State: open

**Found by** our own [count of false claims](../counting-false-claims.md), as one of 306 `depends` from flow records.

**How it showed.** In a random simulated scene, one of a service's endpoints starts two calls and answers at once. The map says that it depends on their callee. The scene alone gave that edge on 9 of 16 seeds, within half an hour. It was not run on real processes.

**Cause.** Not traced, and no fix has been tried. The callee shares its host, and a periodic commit, with a service that the other endpoint does wait for.

**Test.** Expected to fail: `KnownIssue.FlowRecordsGiveADependencyForACallThatNobodyAwaits`.

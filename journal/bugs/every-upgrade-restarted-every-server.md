# Every run of the roll restarted every server

State: fixed

**Found by** a review of what the chart assumes of Helm and Argo CD (a model), by reading.

**How it showed.** Helm's five minutes cover the whole roll, so nine servers at 35 s each would fail it, and a retry began again at the first. Argo CD runs the hook after each sync, which restarted all servers each time.

**Cause.** The hook took "I am running" for "everything has changed".

**Fix.** Each server's pod notes a digest of the chart and its values, and the roll replaces only pods with another. A pod also reads Secrets, which can change with the same values, as when a node gets a zone. So the hook that changes one clears the running pods' notes, before and after it writes.
Comparing the StatefulSet's revision was the other choice. It needs more rights and a wait for that controller, and doesn't see the Secrets either.

**What is left.** Argo CD starts the hook only once all pods are healthy, so new values can't mend a broken server until its pod is deleted. Its own `Sync` hooks might avoid that, but we can't run it here. An image that is pushed again under one tag restarts nothing, as with any chart.

**Test.** `HooksTest.OnlyOutdatedServersAreRestarted`. Three tests that counted restarts after an upgrade with the same values now change a value, or expect none.

# One look at the agent's `/healthz` withdraws a true `calls`

State: fixed

**Found by** a tester (a model), twice on real processes.

**How it showed.** One `curl` of `127.0.0.1:7400/healthz` on a dedicated host removed its edges for a day, and a strict perimeter then cut the caller.

**Cause.** Any call to an unlisted port of the host itself counted as another server, for as long as its row was kept.

**Fix.** Ripplemap's own ports contradict nothing, and nor do [a few connections](../what-a-dedication-must-know.md) to others. An edge that was withdrawn returns with a new proof once the contradiction has stopped.

**Tests.** `DeclaredCall.StaysThroughRipplemapsOwnTrafficAndAnOperatorsLook` and `ReturnsOnlyWithEvidenceFromAfterAContradiction`.

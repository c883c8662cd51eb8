# "Up to" was an estimate

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A share of "up to ~68%" was 100%, and a slowdown of "up to ~21 ms" was 75.

**Cause.** The figure took paths for independent, and a login's round trips for one call.

**Fix.** [Bounds that assume neither](../estimates-and-bounds.md).

**Test.** `Bounds.HoldTheFiguresOfTracedRequests`, `ARoutersPathsExcludeEachOther` and `ASlowServerDelaysEachStepOfALogin`.

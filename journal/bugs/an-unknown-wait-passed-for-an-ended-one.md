# A true `depends` was removed once its service sent its headers early

State: fixed

**Found by** a tester (a model).

**How it showed.** A Go server was proved to wait for its database, and then began to flush its headers before the call. At the next retest the edge was removed as `unawaited`, though every body still waited.

**Cause.** The removal went by the estimated gain, which counts only calls that are linked to the answer. So a wait that had become unknown passed for one that had ended.

**Fix.** A call now counts as unawaited only if its reply is seen to be ignored.

**Cost.** An edge whose call is no longer awaited, but whose reply still comes before the answer leaves, stays on the map as stale.

**Test.** `Gains.ACallThatIsNeitherLinkedNorIgnoredIsNotShownToBeUnawaited`.

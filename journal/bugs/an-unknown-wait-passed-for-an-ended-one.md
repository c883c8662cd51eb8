# A true `depends` was removed once its service sent its headers early

State: open

**Found by** a tester (a model).

**How it showed.** A Go server was proved to wait for its database, and then began to flush its headers before the call. At the next retest the edge was removed as `unawaited`, though every body still waited.

**Cause.** The removal went by the estimated gain, which counts only calls that are linked to the answer. So a wait that had become unknown passed for one that had ended.

The same happens to a call that begins to run beside a slower one. The call's `waits` leaves with the edge, and the pair falls back to "possible".

**What failed.** 92f31ce2 counted a call as unawaited only if its reply is seen to be ignored. Then an ended dependency whose reply still comes before the answer never left the map, which `Gains.AnEndedDependencyLeavesThoughUnevenWorkFollowsItsCall` and `AnEndedDependencyLeavesHoweverNoisyTheOtherCallsAre` rightly demand. We undid it.

**To try.** A sample needs one more count between `possible` and `likely`: the calls that are linked, or whose reply comes after a first send that more of the answer follows. The removal should go by that.

**Test.** `Gains.KnownIssueACallThatIsNeitherLinkedNorIgnoredIsNotShownToBeUnawaited` is expected to fail.

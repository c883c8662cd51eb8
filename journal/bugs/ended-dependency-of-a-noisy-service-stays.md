# A noisy service's ended dependency stays on the map

State: closed, as a limit

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** A simulated service with two requests a second stops waiting for a call, and goes on making it. With steady times the edge is removed. With answers that vary around 100 ms, it is still there 46 hours later.

**Cause.** Silence can't remove an edge while calls remain. The retest must bound the gain below 0.1, and the noise hides holds of a few milliseconds.

**Fix, where the noise comes from other calls.** A retest that has lasted 12 to 18 hours may bound the gain by the order of messages. A reply can't have been followed by an answer if each open request was then in a longer call that led straight to its answer.
The count of the other replies is stored, and `verify` computes its bound again.

**What remains.** If the service's own uneven work follows the call, one that waits and one that doesn't send the same messages in the same order. Only the times differ, by a fraction of a millisecond, and by 2.5 ms under a hold.
With a spread of 200 ms, bounding the mean gain by 0.1 takes over ten million holds, and two requests a second earn 3,500 a day. Removing each edge that isn't proved again would remove the true one too, so both stay, stale.

**Test.** `Gains.AnEndedDependencyLeavesHoweverNoisyTheOtherCallsAre` is the test that was expected to fail. `Gains.ADependencyThatNoTestCanShowAnyMoreStaysAndIsStale` has the true twin.
Expected to fail: `KnownIssue.AnEndedDependencyStaysIfUnevenWorkFollowsItsCall`.

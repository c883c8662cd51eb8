# A noisy service's ended dependency stays on the map

State: open

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** A simulated service with two requests a second stops waiting for a call, and goes on making it. With steady times the edge is removed. With answers that vary around 100 ms, it is still there 46 hours later.

**Cause.** Silence can't remove an edge while calls remain. The retest must bound the gain below 0.1, and the noise hides holds of a few milliseconds.

**Fix.** None yet.

**Test.** Expected to fail: `KnownIssue.AnEndedDependencyOfANoisyServiceStaysOnTheMap`.

# An exception in a background task ended its process, or was only logged

State: fixed

**Found by** a review of the design (a model), by reading. No trigger is known.

**Cause.** `Repeater` caught nothing. Some of its users had a `catch` of their own, for some exceptions, and none of those showed a lasting failure in `status`.

**Fix.** `Repeater` logs a step's failure and runs it again. From the second failure in a row, the node is unhealthy and says why.

**Wrong guess.** We first meant to run every step again. But one that places exported records or bets on a span could then lose or count something twice, where a restart is known to be safe. Those steps are `noexcept`.

**The sources** of pods, and the adoption of their names, kept a `catch` of their own for longer. Just deleting it would have left a leader unhealthy for good, since a source that works never returns. Each report of a source now ends its failure.

**Tests.** `RunningSources.OneThatKeepsFailingIsReportedUntilItReportsAgain` and `Repeater.AStepThatThrowsRunsAgainAndIsReportedWhileItFails`.

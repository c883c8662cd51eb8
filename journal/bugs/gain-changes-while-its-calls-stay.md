# A gain that changes while its calls stay keeps its old interval

State: open

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** A simulated service begins to wait for only a quarter of its calls. Four hours later its gain is still 1.00, between 0.82 and 1.03. If it stops making the other calls instead, the gain is 0.25.

**Cause.** A settled pair rests from pulses, and only its retest or a change in the number of calls wakes it.

**Fix.** None yet.

**Test.** Expected to fail: `KnownIssue.AGainThatFallsWhileItsCallsGoOnKeepsItsOldInterval`.

# A gain's interval leaves out the wait in a queue

State: open

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** A simulated service has one worker, 12 random requests a second, and a call of 40 ms in each. A slower call also lengthens the queue, so queueing theory gives a gain of 2.3. The map's `gain_high` is 1.03. The scorer misses this, since its truth ignores queues too.

**Cause.** The upper end counts the calls of each request, and so assumes that a hold delays no other request. Intervals have also missed for loops on a group commit and for two queries on one new connection, which have no such test.

**Fix.** None yet.

**Test.** Expected to fail: `KnownIssue.AGainsIntervalLeavesOutTheWaitInAQueue`.

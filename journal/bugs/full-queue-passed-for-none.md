# A queue that was always full passed for no queue

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** Six clients kept one worker busy, so each request waited for six queries. The gain's interval ended at 1.75.

**Cause.** [Queues are found](gain-leaves-out-the-queue.md) by how latency rises with the number of open requests. In a full queue that number never changes, and no slope was taken for a slope of zero.

**Fix.** Where the number varies far less than random arrivals would make it, each request is taken to wait for all that are open. A change in that allowance also starts the measurement again.

**What the first fix missed,** by an independent tester of it (a model). Each span began with no request open, so a queue of 32 seemed to vary as it filled. The count now begins when the span's first request has ended.

**Cost.** Closed loops of clients get a higher `gain_high` even if each has its own worker.

**Test.** `Gains.HaveIntervalsThatAllowForAQueueThatIsAlwaysFull`, which was seen to fail.

# A queue that was always full passed for no queue

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** Six clients kept one worker busy, so each request waited for six queries. The gain's interval ended at 1.75.

**Cause.** [Queues are found](gain-leaves-out-the-queue.md) by how latency rises with the number of open requests. In a full queue that number never changes, and no slope was taken for a slope of zero.

**Fix.** Where the number varies far less than random arrivals would make it, each request is taken to wait for all that are open. A change in that allowance also starts the measurement again.

**What the first fix missed,** by an independent tester of it (a model). Each span began with no request open, so a queue of 32 seemed to vary as it filled. The count now begins when the span's first request has ended.

**What both missed,** by another. With 180 clients and a wait of 3 s, no request is seen whole after that, and the interval ended at 1.7 for a gain of 180. With 64 clients, samples from a light load outvoted the new ones for minutes. Both times, no evidence gave a factor of 1.

The meter's answer can now be unknown. It is so if far more requests cross the span's ends than are seen whole, or if twice as many are open as in the samples. Where that holds for over a tenth of the requests, no count bounds the gain, and a change in it starts the measurement again.

**Cost.** Closed loops of clients get a higher `gain_high` even if each has its own worker. A service whose requests overlap and take 2 s or more has none, queue or not. Nor has one that gets much of its load in rare bursts.

**Tests.** `Gains.HaveIntervalsThatAllowForAQueueThatIsAlwaysFull` and `Gains.HaveNoUpperEndWhileRequestsOutlastTheirSpans` were seen to fail. The `QueueMeter` tests show each case at the meter.

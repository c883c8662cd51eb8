# A gain's interval leaves out the wait in a queue

State: fixed

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** A simulated service has one worker, 12 random requests a second, and a call of 40 ms in each. A slower call also lengthens the queue, so queueing theory gives a gain of 2.3. The map's `gain_high` is 1.03. The scorer misses this, since its truth ignores queues too.

**Cause.** The upper end counts the calls of each request, and so assumes that a hold delays no other request.

**Fix.** Without a queue, a request's latency doesn't depend on how many others are open when it comes. Each instance measures that slope. Times the rate of requests, it is the share `b` of the latency that other requests cause, wherever the queue is.
The upper end is multiplied by `1 / (1 − b)²`. That is exact for one worker with random arrivals and times, and by calculation too high for steady times or two workers. It is a model, and no theorem for every queue.

**Weighed, and not built.** Dropping the upper end wherever a queue shows. A machine that is short of CPU looks the same, so most real edges would lose it.

**Cost.** Wider intervals where requests queue. The scorer's truth still leaves the queue out.

**Loops on a group commit** had also been missed in 0.4.0. We tried 20 loops of three writes, direct and through another service, with periods of 2 to 20 ms. Sixteen got an edge, and each upper end was over 3. `Gains.HaveIntervalsThatAllowForALoopOnAGroupCommit` keeps four of them.

**Test.** `Gains.HaveIntervalsThatAllowForTheWaitInAQueue`, at three loads. The middle one is the test that was expected to fail.

**A wrong guess afterwards.** `Depends.HasIntervalsThatHoldOnScenesAgainstThem` then found a median width of 1.102 for its limit of 1.1. We blamed noise in the slope, and a stricter gate on it only missed light queues.
The median edge had merely been proved sooner, on fewer requests, and was never stored again. A gain is now also stored when its upper end has come halfway down to it.

**The estimate** left the queue out too, and was under half of the truth. The edge now has none where the measured factor is over 1.3, but `why_no_gain`. Multiplying the estimate by that factor was not tried, since the factor is only an upper bound. `Gains.HaveNoEstimateWhereAQueueIsMeasured` replaces the expected failure.

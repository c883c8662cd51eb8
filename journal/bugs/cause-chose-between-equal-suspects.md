# `cause` chose between suspects that its evidence couldn't tell apart

State: fixed

**How it showed.** On the shop, a frozen NATS was blamed on its consumer. A slow server behind a Unix socket was blamed on its front. A last sentence hinted at the other suspect, but the list of causes, the JSON and the alert had only the wrong one.

**Cause.** The search names the deepest service at which a change *shows*. That is the culprit only if a fault further down would have shown too. It doesn't over a Unix socket, whose calls are counted and not timed, or at a broker whose publishers get no replies.

**Fix.** Each culprit gets its rivals, which are listed as causes too, and the first line says that the records can't tell.

| what the records show | who is named |
| --- | --- |
| The broker still pushes, or answers another client | The consumer alone |
| Several consumers get nothing, or one waits for the broker's word | The broker, and then the consumers |
| Both are silent | The consumer, and then the broker |
| A service is slow or hangs, and calls others over Unix sockets | It, and then those, for up to three steps |

The test with two consumers found a second fault: each one's stop counted as the other's reason to be idle, so nobody was named. A stop now starves a worker only if it is a sender's.

**A slow backend of an HTTP/2 server** was missed altogether, as an independent tester (a model) found in 3 of 3 runs. Its calls had the records of a consumer's, and every change on those was dropped, since a consumer waits whenever there is no work.
But an idle consumer's waits don't pile up. So such a call counts once half a window's requests, and at least 50, are unanswered. Short of that, its server is a rival of a caller that is itself in trouble. A proved wait would not have done as the test, since a worker may use one Redis for both.

**On the shop,** once each: a frozen NATS named both from 27 s on, and its frozen consumer was named alone. A killed consumer came second to its broker, because a publisher that had missed a ping counted as another idle consumer. Only steady clients that have fallen idle count now. In a second run, a killed consumer and a frozen NATS both gave the consumer and then the broker, as a tie.
**On the bank,** once each: a starved server behind a Unix socket was named second, in a tie with its front. The frozen broker and a frozen consumer were each named alone.

**Not done.** Timing calls over Unix sockets would settle the last row, but needs a clock read in the kernel for each write. The threads' links have those times only while a test follows the front.

**Tests.** `CauseTest.AStoppedWorkerAndItsSilentQueueAreBothNamed`, `AQueueComesFirstIfSeveralOfItsWorkersStop` and `ASlowFrontIsNamedWithAllThatItCallsOverUnixSockets`, which all failed before. The first replaces a test that demanded the old first line.

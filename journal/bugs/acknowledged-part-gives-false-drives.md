# A false `drives`, if the client acknowledged the first part of an answer

State: fixed

**Found by** a tester (a model).

**How it showed.** `login` said "accepted" at once and sent the result 25 ms later. Its client acknowledged the first part, and with the result asked a neighbour, which called `db`. The map had `login drives db`, and `verify` passed it.

**Cause.** A swap is fair only if the whole answer gets the hold, so the kernel reports each later part that misses it. But any message of the client's ended that watch, and so did its FIN.

**Fix.** An acknowledgement and the rest of an answer are the same packets as the next request and its answer. So the server's next message is reported whatever the client has sent. The one exception is a FIN or a TLS alert that returns the client's own within 2.75 ms.
Stored `drives` claims go stale at the upgrade, and are tested again.

**Cost.** On a pooled connection the next request's answer now counts against the claim, if it comes within the test's reach. That reach was the whole law's and 20 ms more, and a sharp law's faint tail could run for tens of milliseconds.
So the test now scores no call in the tail below a tenth of the peak, and adds the 20 ms only where it has had to fit an exporter's clock. A service whose clients reuse each connection at once still gets no `drives`. The simulator doesn't model that loss.

In the tester's scene the true edge was then proved, and the false one's test lost its bets and stopped asking for holds after 62 swaps. The script waits for 220, so it gives no verdict.

| Option | Verdict |
| --- | --- |
| Tell an acknowledgement by its size or its time | The tester's came after 4 to 18 ms, like any next request |
| Hold the later part too | If it is another request's answer, that hold is unpaid |
| Leave out each trial whose connection speaks again soon | The coin moves that message across any limit, and so would choose the trials |

**Tests.** `HeldCalls.EachPartOfAnAnswerThatMissesTheHoldIsToldWhateverTheClientSends`, whose earlier form demanded the wrong rule, and `Drives.APoolsNextAnswerMayComeSoonerWhereTheHolderRecordsTheCalls`.

# `health` hid the calls that timed out

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** One call in eight was abandoned after 500 ms, and the 99th percentile was given as 8 ms.

**Cause.** A request with no reply by the next span was forgotten, and percentiles were taken among the rest.

**Fix.** It counts as untimed. A percentile is given only if it stays within a fifth, whether all of those were the slowest or the quickest. Replies are awaited for 16 s.

**What failed.** A client's goodbye gets no reply either. So an opening exchange is left out if none in its place has ever been answered on that channel. The records don't show when a client gave up, so the percentile is unknown, and has no lower bound.

**Cost.** The timer keeps each connection for 16 s. That was not measured.

**Test.** `CallTimer.AbandonedRequestsLeaveOnlyThePercentilesThatTheyCannotMove` and `CallTimer.AReplyAfterTwelveSecondsIsTimed`.

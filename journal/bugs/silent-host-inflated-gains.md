# Any silent host inflated other services' gains

State: fixed

**Found by** an independent tester of the record of requests (a model).

**How it showed.** When an idle host's agent stopped, a gain of 0.5 rose to 1.54.

**Cause.** Calls were added as each report came, and requests only when all hosts had passed the span.

**Fix.** A span's calls wait until its requests are counted, and are dropped if those never are. A span with an instance's sums unreadable is skipped whole.

**Cost.** None.

**Test.** `Steps.AGainCountsCallsAndRequestsOfTheSameSpans`.

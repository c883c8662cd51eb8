# A blast radius took its share from one path, and from counts of calls

State: partly fixed

**Found by** an independent tester of the clients (a model); the 0.3.0 docs admitted the second half.

**How it showed.** Every request to web waited for pg through orders. One in ten also asked pg directly, and `share` fell from 100% to 10%. Where a few requests make many calls, it was too high.

**Cause.** The share was that of the shortest path. Calls for each request, capped at 1, stood for the share of requests that call.

**Fix.** Shares combine over all proved waits, by passes that settle around rings too. They don't use `reaches` edges. A step with no rate, or with over 1.25 calls for each request, tells nothing.
So each share is computed twice, with such steps taken by no request and by all, and is `?` unless the two agree within 5%.

**Tests.** `BlastRadius.AShareCountsEveryPath`, `BlastRadius.MoreCallsThanRequestsLeaveTheShareUnknown`.

**Still open.** One request in twenty with ten calls reads as 50%. The map has only the mean, so the analyzer would have to count requests with no call
(`KnownIssue.AFewRequestsWithManyCallsLookLikeManyWithOne`).

**Tried, on toy traffic only.** Count the requests with no reply from the callee between their arrival and their answer. Divide by the count for as long a time before each, among requests of about the same length. For true shares of 5% (with ten calls each) and 50%, that gave 5 and 50% at
200 requests a second, 8 and 55% with a single worker, and 3 and 42% at 2,000. So it can tell the two apart. It needs a new figure in the reports and in the map's format, and was not built.

**Cost.** A service whose every request makes two calls shows `?`, where 100% was right by luck.

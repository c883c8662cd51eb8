# `no-wait` while half of all requests block in Redis for the callee's result

State: open

**Found by** a tester (a model), with the default settings and no fault.

**Trigger.** There are three listed services, each on its own host with an agent: `web` (Node), `render` (30 ms of work) and a real Redis. `web` answers `POST /job/ID` at once, calls `render` in the background, and sends `LPUSH ID done` when the reply comes. It answers `GET /result/ID` after `BLPOP ID 0`. Three users on kept connections each send the POST and then the GET, up to 30 times a second. As a control, push the result before the call. Then nobody waits, and `no-wait` is right.

**How it showed.** Within three minutes `why web render` and `test web render` said `no-wait`, with a bound of 2% or less, and `blast-radius` said "no delay passed". With `render` 200 ms slower, half of the requests took over 200 ms. A database's lock that a background call holds has the same shape, but was not tried.

**Cause.** `GapCounter` takes a request's own call to another server as explaining its time, and never asks whether such calls end just after the callee's replies. No call leaves `render`, so the searches for callbacks and suspected paths find nothing either.

**Tried.** Nothing was built. Counting those calls as gaps looks simple. But a forgotten call that leaves beside an awaited one keeps pace with it, so right verdicts would be lost, and the extra gaps would raise the allowance for chance. It needs counts of its own, and a measurement of the cost. The manual's assumptions name the case.

**Test.** `Forgetful.KnownIssueAWaitInARequestsOwnCallToAnotherServerIsNotSeen` is expected to fail.

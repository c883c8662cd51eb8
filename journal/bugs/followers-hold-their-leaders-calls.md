# A service whose first instance calls the others has over 2% of its requests held

State: open

**Found by** an independent tester of the agent (a model), while checking [the fix for calls from other instances](own-calls-through-a-local-proxy.md).

**How it showed.** Users call one instance, which calls each of two others four times. Nothing else calls those. 15 of 219, 17 of 198 and 11 of 207 requests were delayed.

**Cause.** An instance that gets only own calls takes them for its requests (`FewestRequests`). Each follower keeps to 2% of the calls that it sees, but one request makes many.

**Tried.** In a trial build, calls from the service's other hosts never earned. The tester's case then had no hold in 1,573 requests, and its true call was not proved.
Nor was that of a service whose proxy runs on its standby's host: it had no hold in 3,017 requests, against 15 in 814 and a proof. Those holds are safe and such proxies are common, so we didn't keep it.

The follower's agent can't tell the two apart, since both send the same packets. Counting a burst of calls as one wouldn't do either: each follower would still hold its own 2% of the same requests.

**Untried.** The caller's agent knows which program called. If it reported that, a plan could name only the hosts whose instance does call, and their calls could earn nothing. That would also fix [the opposite mistake](caller-on-a-siblings-host-earns-nothing.md).

**Test.** `KnownIssue.AnInstanceThatOnlyItsSiblingCallsEarnsHolds`.

# With its callees' holds, over 2% of a service's requests are delayed

State: closed, as a limit

**Found by** the outside check, which saw 4.03% in a clock minute. One simulated request lost 21.8 ms.

**Cause.** Each service has a budget of its own, and a request waits for the holds of every service below it.

**Why no agent can prevent it.** No payload is read, so a callee gets the same packets whether 50 calls serve 50 of its caller's requests, or are one request's loop. It can't know which request a hold delays, or whether that has been held elsewhere.
A budget for whole chains would need the number of calls that each request makes on every path, which is what the holds are made to find. [The schedule](../scheduling-pulses.md) lowers the odds once it knows where holds pile up, but that is no bound.

**Test.** The outside check reports the figure as `most_delayed_with_callees_percent`.

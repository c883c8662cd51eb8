# A swap on a shared call held up many requests, and was charged as one

State: fixed

**Found by** a tester (a model), with a service whose requests wait for a call that is already on its way, as with Go's singleflight.

**How it showed.** The callees had no agent, and took 200 ms. In a clock minute 2.8% of the service's requests were held or waited for a held call, and 4.2% with those that joined a call after its hold.

**Cause.** The caller paid for the requests that were open as the call left. But a swap delays the call's answer, whichever side it falls on, and ten more had come by then.

**Fix.** The kernel notes how many requests come during the instance's calls, and a swap pays beforehand for the most that it has lately seen. If more have come when the answer does, they are paid for then, and an answer whose hold the budget doesn't cover passes unheld.
That trial counts against its claim, like any whose answer misses the hold. The joiners are exposed like the others, and no request is held as it comes during a swap.

Charging only when the answer comes would have been too late for a hold on the request, and would have left most answers unheld on a service that spends its budget.

**Cost.** A busy service pays up to twice as much for a swap on a slow call. If far more requests join a call whose request was held than ever before, the account goes into debt for them.

**Test.** `HeldCalls.ASwapIsPaidForByTheRequestsThatJoinItsCall`.

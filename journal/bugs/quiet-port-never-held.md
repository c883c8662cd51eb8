# A busy port leaves no holds for a quiet one

State: fixed

**Found by** an independent tester of the budget (a model). It came with [the bound on ports](exchanges-that-are-not-requests.md); 0.3.0 doesn't have it.

**How it showed.** A service has 60 requests a second on one port and 5 on another. Only the quiet port's requests call a job queue, whose host has no agent.
0.3.0 proved that call in 25 s. With the bound it was unproved after 301 s: none of the quiet port's 1,432 requests were held, and 219 of the busy port's. The same requests sent to the busy port gave a proof in 68 s.
In a scene with an agent at the callee, holds on its replies proved the call in 115 s, against 28 s.

**Cause.** The bound on ports wants all of the instance's holds to fit in 2% of the held port's requests. That is 6 a minute for the quiet port, and the busy one may spend about 68. By the time the quiet port has the 50 requests for one hold, the busy port has spent about 10.
We had expected a quiet port to wait only until the busy one's calls were proved. But a plan is for the whole instance, so the unproved call keeps the busy port's holds going.

**Fix.** The old rule was stronger than its argument. The same requests may cross any set of ports, so the holds on each set must fit the budget of that set's busiest port. The busy port's holds then count against the whole, but not against the quiet port's own 2%.

The rule of two held ports in a minute starved a third port in the same way. Now the ports that could be held share 4 ms, so up to four are.

With two busy ports beside the quiet one, the call was proved in 63 s. Before, with one, it was unproved after 300 s.

**What we weighed, and didn't build.** Giving each port its own 2% brings back the 3.1 to 3.4% of a proxy that hands requests to a second port. Letting ports take turns leaves each idle for minutes.

**Cost.** Holds last 1.25 ms where three ports have 50 requests a minute, and 1 ms where four do. A port with fewer requests, or a fifth, is not held.

**Tests.** `AlikeTest.ABusyPortsHoldsTakeNothingFromAQuietOne`, `TheHoldsOnAnySetOfPortsFitTheBudgetOfItsBusiest`, `NoRequestCanMeetMoreHoldsThanFit`.

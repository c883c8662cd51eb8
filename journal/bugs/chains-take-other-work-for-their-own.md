# Chains take other work for a request's own

State: fixed

**Found by** an independent tester of edges (a model), and by attempts to fool the simulator.

**How it showed.** False `precedes` and indirect `reaches`, in one to twenty minutes:
- libpq's Terminate, sent after another service had answered, gave "prices precedes db", the reverse of the real order.
- A callback on an event loop delayed an unrelated call.
- A timer, or work left from the last request, ran in step with requests and called one of their callees (three scenes).

**Cause.** The last step of a chain was tested with coins, but the way back to the first service was inferred from times. Holds showed that *some* calls are made for requests, and then each call at a likely time was trusted.

**Fix.** The mechanism is deleted: about 800 lines, and the probes that passed between hosts. `reaches` is published only for a proved call. Stored chains are withdrawn by a record when a map is upgraded.

**Why not mend it.** A sound `reaches` needs each hop of one chain held in turn, across hosts, as routes do within one. That takes thousands of calls a hop. A sound `precedes` could use the window of a hold, but would also need every client's goodbye
recognised, and Terminate looks like any short query. Two rounds of rules for single scenes had each been fooled again.

**Tests.** `EngineTest.OnlyACallIsPublishedAsAReach` and `TakesNoWorkInStepWithTheRequestsForTheirOwn`.

**Cost.** On 400 simulated services after an hour, 0.3.0 had 261 indirect `reaches` of about 4,000, and 587 `precedes`, under 2%. Small trap meshes lose more: the demo's `reaches` went from 74 to 50%.
`blast-radius` calls those paths `possible`, not `measured`.

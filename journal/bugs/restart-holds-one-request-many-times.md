# After an agent's restart, one request was held 14 times

State: fixed

**Found by** a tester (a model), with a clean restart of the agent, as in an upgrade.

**How it showed.** A service called servers with `agent: false` for 25 s, on behalf of one request that had come before the restart. The new agent held one of those calls each second, for 34 ms in all. Our own run had 8 holds and 14.8 ms.

**Cause.** The count of open requests began at zero with each agent, and again with a host's first plan for calls. A request that the count lacked was taken not to exist.

**Fix.** No call is held until a search of the calling process's sockets has [accounted for each of them](../known-requests.md). A connection whose client this agent has not heard is taken to have an open request, unless TCP's own clocks show an answer and then ten minutes of silence.
One that was heard before the first plan joins the count when the search finds it. So does a request that has outlasted the count's memory, which used to be forgotten after five to ten minutes and could then be held unpaid.

Handing the counts over to the next agent would not have done: it loses the requests that come or end between the two, and does nothing for a first start.

**Cost.** After a start, a process with an idle connection from before it gets no holds on such calls for up to ten minutes.

**Tests.** `OpenRequests.OneThatIsOlderThanTheAgentStopsAllHolds`, `OneThatIsOlderThanTheFirstPlanForCallsMeetsOneHold` and `ManyFilesNeitherStopHoldsNorHideARequest`. In the tester's scene, none of five such requests then met a second hold.

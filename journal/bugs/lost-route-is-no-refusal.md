# A connection that has no route is no refusal

State: open

**Found by** an independent tester of the changes to health and the chart (a model).

**How it showed.** A caller's host lost its route to the callee, and ten connections a second failed. `health` gave no requests and no refusals, as for an idle edge.

**Cause.** The agent watches sockets leave the state SYN_SENT. The kernel looks up the route before it enters that state.

**Fix.** None yet. It needs a new hook, which sees the address and the result of `connect`.

**Test.** `KnownIssue.AConnectionWithNoRouteIsNotRecorded`.

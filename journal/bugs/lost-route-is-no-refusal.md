# A connection that has no route is no refusal

State: partly fixed

**Found by** an independent tester of the changes to health and the chart (a model).

**How it showed.** A caller's host lost its route to the callee, and ten connections a second failed. `health` gave no requests and no refusals, as for an idle edge.

**Cause.** The agent watches sockets leave the state SYN_SENT. The kernel looks up the route before it enters that state.

**Fix.** Such a socket keeps the key of its IPv4 route's lookup, with the server's address and port. The agent reads that at the tracepoint `tcp_destroy_sock`, and records a failure.

**What is left.** IPv6. As far as we know, Linux 6.1 keeps that key on its stack, so a socket's end doesn't tell the port. It would take a hook on every route lookup, which we have not tried.

**Cost.** One short BPF program runs as each TCP socket ends. A socket that fails several times before it is closed counts once.

**Test.** `AgentProcessTest.RecordsAConnectionWithNoRouteAsFailed`, and `KnownIssue.AnIpv6ConnectionWithNoRouteIsNotRecorded` for what is left. On real processes, five such connections a second gave 5 refusals, where the edge had been missing.

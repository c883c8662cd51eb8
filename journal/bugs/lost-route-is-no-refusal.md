# A connection that has no route is no refusal

State: fixed

**Found by** an independent tester of the changes to health and the chart (a model).

**How it showed.** A caller's host lost its route to the callee, and ten connections a second failed. `health` gave no requests and no refusals, as for an idle edge.

**Cause.** The agent watches sockets leave the state SYN_SENT. The kernel looks up the route before it enters that state.

**Fix.** Such a socket keeps the key of its IPv4 route's lookup, with the server's address and port. The agent reads that at the tracepoint `tcp_destroy_sock`, and records a failure.

An IPv6 socket keeps the address but not the port. So the agent notes the port at the tracepoint `fib6_table_lookup`, by process and address, until the socket begins to connect or is closed.

**Cost.** One short BPF program runs as each TCP socket ends, and one at each lookup in an IPv6 routing table. A socket that fails several times before it is closed counts once. So do IPv6 sockets of one process that fail for one address before any is closed. One that was bound to a port first is not recorded, and nor is any if IPv6 is a kernel module.

**Test.** `AgentProcessTest.RecordsAConnectionWithNoRouteAsFailed`, and `RecordsAnIpv6ConnectionWithNoRouteAsFailed`, which both run a real agent. On real processes, five such IPv4 connections a second gave 5 refusals, where the edge had been missing.

# Health checks to a server with no agent were listed nowhere
State: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** A balancer opened and closed connections to a database whose host had no agent. Its own agent made about 200 records, `coverage` showed none, and the default rules refused it.

**Cause.** A connection with no message has no owner, so the resolver left it to the server's agent, whether or not there was one.

**Fix.** The client reports it as unconfirmed, like an unanswered datagram. The map lists it if the server has a host with no agent, unless the host has other calls to that service. Without that last rule, each pool that opened a
connection just before a span's end would add a call with no owner.

**Test.** `Resolve.AConnectionWithNoMessageIsAProbeAtItsClient`, with `Datagrams.ToAServerWithNoAgentAreListedInDoubt` for the listing. It has no cost worth measuring.

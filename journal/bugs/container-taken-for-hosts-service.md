# Calls to an unlisted container were proved as calls to its host's service

State: fixed

**Found by** an independent tester of the clients (a model), on real processes. 0.3.0 passed the tester's case.

**How it showed.** A listed service was bound to every address on port 5140. An unlisted container on that host took one-way messages on the same port number, at its own address. Its sender got a false `calls` to the service within 20 s.
So did the caller of a container that redirects its port to a proxy. A stranger that only probed such a container was admitted by the service's rules.

**Cause.** Traffic to an address with no recorded listener went to whichever socket had that port on every address. But "every address" means the host's, and a container's listeners are known only once its program has sent something.
The agent checked this when it named a request's owner, and the resolver then guessed again without the check.

**Fix.** The resolver uses such a socket only at loopback, or at an address where the agent gave such a socket a request in the same span. Other traffic is listed at its address and port, with no service.

**Test.** `Resolve.ASocketBoundToEveryAddressTakesNothingThatGoesToAContainer`.

**Cost.** An idle pool or a probe at an unlisted address of the host, in a span with no request there, is listed by address and not by service.

# A transparent proxy's clients were taken for its own host

State: fixed

**Found by** an independent tester of the clients (a model), with nginx's `proxy_bind $remote_addr transparent`. It came with [the host's own word on its addresses](address-of-another-host.md), and was never released.

**How it showed.** The map gave the proxy's own host as its only client, and the default rules refused the real one.

**Cause.** The source of any call that a host made counted as an address of that host. A transparent proxy makes its calls from its clients' addresses.

**Fix.** A call from an unlisted address began on the host only if the host also recorded that very call going out, or serves at that address. Otherwise the client is listed by its address.

**The same mistake, twice more.** Found by reading, and shown on real processes. A client that is another host's listed container was still taken for the proxy's host, and now has the same rule.
And the host's calls to a proxy's client were taken for local ones, and went to its own service on that port or to none. A server is now local only if it listens here or a call to it arrives here.

**Tests.** `Resolve.ATransparentProxysClientIsNotTakenForItsHost`, `ATransparentProxysClientStaysAnotherHostsContainer`, `ACallToATransparentProxysClientIsNotOneToTheSamePortHere` and `TheIdlePoolOfAContainerThatMakesCallsHereIsNotAnotherHosts`.

**Cost.** A local container's idle pool, which only its server's end records, may be listed by the container's address instead of its host's name. The rules admit it either way.
A listed container's connection that is idle at the proxy for a whole span lists the proxy's host as a client too, since it looks like such a pool.

# Calls to an unlisted container were proved as calls to its host's service

State: fixed

**Found by** an independent tester of the clients (a model), on real processes. 0.3.0 passed the tester's case.

**How it showed.** A listed service was bound to every address on port 5140. An unlisted container on that host took one-way messages on the same port number, at its own address. Its sender got a false `calls` to the service within 20 s.
So did the caller of a container that redirects its port to a proxy. A stranger that only probed such a container was admitted by the service's rules.

**Cause.** Traffic to an address with no recorded listener went to whichever socket had that port on every address. But "every address" means the host's, and a container's listeners are known only once its program has sent something.
The agent checked this when it named a request's owner, and the resolver then guessed again without the check.

**A fix that failed.** The resolver first used such a socket only at an address where the agent had given it a request in the same span. A retester (a model) showed three regressions.
Idle pools and health checks at a host's unlisted public address were cut, as were busy clients at an address that only a local route gives it, and one scan of a floating address got a stranger through `--strict`.
A span without requests doesn't show whose an address is. Only the agent knows.

**Fix.** With its owners, the agent lists the addresses that were called on its host but are not the host's, by its interfaces and routes. Traffic to those goes to no socket that is bound to every address.
The list is an owner with no name, so the format is unchanged. The agent also names the owner at an address that a local route gives the host.

**Tests.** `Resolve.ASocketBoundToEveryAddressTakesNothingThatGoesToAContainer` and `RecorderTest.ListsTheCalledAddressesThatAreNotTheHosts`.

**Cost.** A set lookup for each inbound connection, and a route lookup for each called container in each span. A 0.3.0 agent sends no such list.
The agent asks when it seals a span, so a floating address that has just left counts as a container's in that span. On real processes, its client was listed as an unlisted server's, and the rules spared it with a warning.

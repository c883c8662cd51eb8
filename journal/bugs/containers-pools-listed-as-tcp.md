# A pool to or from a container was listed as new connections

State: fixed

**Found by** an independent tester (a model), as a lead. Real processes showed it.

**How it showed.** An outside client kept one connection to a container. The map listed it as `tcp`, with as many connections a second as it made requests.

**Cause.** Open connections came only from the census, which lists the sockets of the host's own namespace.

**Fix.** If requests go on for over half of a span, with no new connection and no census entry, their connections count as open. A census in each container would cost the agent a walk of the kernel's table for each.
A client that also opens new connections to that port in every span is still listed as `tcp`.

**Test.** `Resolve.AContainersPoolIsOpenThoughNoCensusHasIt`.

**Cost.** One more pass over such a channel's requests; not measured.

# The default rules cut containers that call a service on their own host

State: fixed

**Found by** an independent tester of clients (a model), on real processes, in three cases. The last two came with [the guard for every address of a host](rules-guard-only-listed-addresses.md).

**How it showed.** The answer said that the caller was allowed, and only the dry run showed the cut.

| case | cause |
| --- | --- |
| A proved caller reached a published port through CNI's `portmap`, which masquerades it. A caller with no port was also listed twice, once as an outsider | The agent recorded the caller's end under the masqueraded address |
| HAProxy's health checks, and an idle pool | Only calls with messages kept their source address |
| The 17th container to call one service | The map kept 16 addresses for each host and service |

**Cause.** The map names such a caller by its host, but the rules see its address before NAT. Each case lost that address.

**Fix.** A call between two containers of a host has the caller's own address at both ends. Every kind of record keeps an unlisted source on its host. The map keeps the latest 1,024.

**Tests.** `ContainerTest.AMasqueradedCallToANeighbourHasItsOwnAddressAtBothEnds`, `Resolve.AContainerThatSendsNoMessageNamesItsAddress`, `Mapping.EachOfAHostsContainersIsListedButOnlyTheLatestOfAProxysClients`.

**Cost.** A transparent proxy adds up to 1,280 addresses to the map for each callee, and its new ones count as a change. One catalog lookup for each census entry and each call with no message; not measured.

# Strict rules cut a proved caller that sent from a second address

State: fixed

**Found by** an independent tester of perimeters (a model). The kernel of web's host chose an unlisted address as the source. `web -> pg` was proved and the rules said `# Called by web`, yet all its calls were refused.
The address was listed as an unrelated outside client.

**Cause.** A call's source address was dropped when its host's records were resolved, and rules admitted only the catalog's addresses.

**Fix.** The map has `unlisted_sources`: the host, address and callee of such calls, for a day. A perimeter that admits the host to that callee admits the address too, and doesn't list it as unproved.

Giving the address to the host for all purposes was the first plan. But a transparent proxy calls from its clients' addresses, and those would have been let in wherever the proxy's host is.
So it counts only at the service that it called, and at most 16 are kept for a host and service.

**Tests.** `Resolve.ACallFromAnUnlistedAddressNamesThatAddress`, `Mapping.AnUnlistedSourceIsListedForADay`, `PerimeterTest.AProvedCallerIsAdmittedFromEachAddressThatItsHostCalledFrom`.

**Cost.** One new list in maps, summaries and the mapper's state; older ones read as having none. One lookup for each outgoing channel of a span. An address that the host
has not yet used, such as its next temporary IPv6 one, is still refused.

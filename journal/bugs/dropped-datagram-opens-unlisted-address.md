# A stranger's dropped datagrams opened a port at an unlisted address to everyone

State: fixed

**Found by** an independent tester of clients (a model), on real processes. It came with [the guard for every address of a host](rules-guard-only-listed-addresses.md).

**How it showed.** The rules dropped a listed host's datagrams at a server's unlisted IPv6 address. The next rules accepted any source there, even with `--strict`.

**Cause.** The rules spare the recorded callers of an unlisted address, and took the sender's own record for a call. With no listed address in that family, its rule had no condition on the source.
Once an agent had found the address, the same record made the sender a client of the service.

**Fix.** A rule with no source is not written. A host's own record of such datagrams admits it only if a host of the service has no agent, and not with `--strict`. Otherwise the agent lists the true senders. The map's `watched_hosts` says where agents are.

**A regression of that fix.** It took answered datagrams for ones that were only sent. A retester (a model) showed a client cut whose lookups had been answered while the server's agent was stopped.
The map now says whether such datagrams were `answered` in the last day, and those are calls. Marking the others `udp-one-way` instead would have changed every sender to an outside server, and the egress rules with them.

**Tests.** `Clients.OfAnUnlistedServerAreAnsweredForADayAfterAReply`; and `test_answered_datagrams_to_an_unlisted_address_are_calls`, `test_a_call_to_an_unlisted_address_opens_it_to_nobody_else` and `test_datagrams_to_an_unlisted_address_are_left_to_its_agent`, on real nftables.

**Cost.** The map has one more list. A true client whose address is unknown needs a reviewed line at an unlisted address that no agent has found. So does a host's UDP client of an unlisted program on a member's port. The answer warns of both.

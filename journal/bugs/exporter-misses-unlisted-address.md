# An exporter's records of a host's unlisted address are dropped

State: closed, as a limit

**What is open.** A call to a host's unlisted address that only a router's exporter saw is dropped, so the rules cut its client. Expected to fail: `KnownIssue.ARoutersExporterMissesAHostsUnlistedAddress`. The notes below are from when this counted as a stated limit.

**Found by** an independent tester (a model), as a lead. A host had only softflowd, and an IPv6 address that the catalog lacked. An outside client that called there left no record, and the default rules cut it. A client with an agent is admitted, as its own records name the address.

**Cause.** A record is a host's if it has one of the host's listed addresses. The record of a call to an unlisted address is the same as that of a call that the host forwards.

**Rejected**, without being built. Taking such a call for the host's own if it has a service's port: on a router or a container host, every forwarded caller of that port would be admitted to the service.
Leaving unlisted addresses open on such hosts: any stranger would get in by IPv6.

**Fix.** An exporter on its host now records such a call as inbound, if a service there has the port at every address. It stays a call to no service. The map lists the socket in `possible_listeners`, and the default rules open that one address to the caller.
If the host only forwards the call, that rule matches nothing. Unanswered datagrams are in doubt, as at a listed address, and `--strict` admits only reviewed lines.
A map's unlisted addresses had also counted only if they were private, so even a client with an agent was cut at a public IPv6 one.

Such records must not pass for the host's own. `catalog discover` drafts no address from an exporter's inbound records, a forwarded reply makes no span untimed, and a port with many addresses makes way first among a host's 256 unlisted sockets.

**Wrong guess.** We first did the same for a router that watches one host. That gave a host the calls to an address that it had given up (`AnAddressMeansTheHostThatHadItWhenTheFlowStarted`).

**Still open.** A router's exporter can't tell a host's unlisted address from any other machine's (`KnownIssue.ARoutersExporterMissesAHostsUnlistedAddress`). A host that forwards a service's port to over 256 addresses may forget the rare callers of its own.

**Tests.** `Assembly.ACallToAHostsUnlistedAddressIsRecorded` and the two after it, `Clients.ThatAnExporterSeesAtAnUnlistedAddressMayBeThoseOfThePortsService`, and on real nftables `test_a_caller_that_only_an_exporter_saw_at_an_unlisted_address_is_admitted_there_alone`.
With softflowd, the client was cut before and is admitted now, and a stranger is refused.

**Cost.** The map has one more list. A host that forwards a service's port, or calls that port from an unlisted address, stores those records too. They show in its map, its warnings and its strict dry runs, and with several services fewer of its calls are proved.
Each exported record takes up to two more bit tests; not measured.

**Since [the redesign](../rules-for-each-host.md).** A router's records still can't tell, so the docs state the assumption, and the rule file's first lines repeat it. A trial lists the clients that would be cut, and a dry run on a file of flows calls them unknown.

**Since [asking or doubting](../ask-or-doubt.md).** `Assembly.ARoutersRecordsAreAHostsOnlyAtItsListedAddresses` replaces the expected failure.

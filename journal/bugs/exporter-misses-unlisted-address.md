# An exporter's records of a host's unlisted address are dropped

State: open

**Found by** an independent tester (a model), as a lead. A host had only softflowd, and an IPv6 address that the catalog lacked. An outside client that called there left no record, and the default rules cut it. A client with an agent is admitted, as its own records name the address.

**Cause.** A record is a host's if it has one of the host's listed addresses. The record of a call to an unlisted address is the same as that of a call that the host forwards.

**Rejected**, without being built. Taking such a call for the host's own if it has a service's port: on a router or a container host, every forwarded caller of that port would be admitted to the service.
Leaving unlisted addresses open on such hosts: any stranger would get in by IPv6.

**Untried.** A kind of record for traffic that a host only may have served, which would open that one address to its caller.

**Test.** `KnownIssue.ACallToAHostsUnlistedAddressIsNotRecorded`.

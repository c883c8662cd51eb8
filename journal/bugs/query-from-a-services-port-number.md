# A query from a service's port number made the resolver its client

State: fixed, but for a stated assumption

**Found by** an independent tester of the clients (a model).

**How it showed.** A host with softflowd ran a service on `50051/tcp`, and one of its DNS queries left from UDP port 50051. The resolver was listed as the service's client, and the rules admitted it by TCP.

**Cause.** A listed port was always taken for the server's. But a TCP listener doesn't reserve its number for UDP, and the catalog's port covers both protocols.

**Tried, and undone.** A UDP flow waited with those that have no known client, if its listed port wasn't written `/udp` and the other end's port was in a lower range (under 1024, or under 32768).
It was turned around if the other socket talked with three or more, as a resolver's does, or was listed and under 1024. That [turned true clients around](low-port-client-turned-around.md), and [a crash lost them](crash-loses-low-port-clients.md).

**Rejected.** Reading a lone `/tcp` as TCP only would break what 0.3.0's docs promise. It would also leave the bug for a bare port, and for stored catalogs, which hold the two alike.
Port numbers alone would turn around every client that NAT gives a low port. Start times can't overrule the catalog, since a flow that lasts is cut at any packet.

Asking for dozens of partners, all unlisted and at the service's address, would still turn around a peer that sends from its listening port and is called back from fresh ones. We didn't build that.

**Why it is open.** softflowd gives a query and a call from the resolver's port the same records. Of the two mistakes, admitting the resolver does less harm than cutting a client unseen.

**Tests.** `ChancePortKnownIssue.*` and `KnownIssue.ALoneQueryFromAServicesPortNumberIsACallByItsServer`, expected to fail.

**Since [the table of seen calls](../one-table-of-seen-calls.md).** An exporter's datagrams at a port of 32768 or more are in doubt, unless the port is listed for UDP alone. The records are the same either way, so `Resolve.AnExportersDatagramsAtAHighPortHaveADirectionOnlyIfItIsListedForUdpAlone` replaces the expected failures. A client that draws a listed port under 32768 still makes its server a client.

**Since [asking or doubting](../ask-or-doubt.md).** docs/flow-exporters.md states that a listed port below 32768 is the server's.

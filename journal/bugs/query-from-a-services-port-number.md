# A query from a service's port number made the resolver its client

State: partly fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** A host with softflowd ran a service on `50051/tcp`, and one of its DNS queries left from UDP port 50051. The resolver was listed as the service's client, and the rules admitted it by TCP.

**Cause.** A listed port was always taken for the server's. But a TCP listener doesn't reserve its number for UDP, and the catalog's port covers both protocols.

**Fix.** The catalog is only presumed right about a UDP flow if it doesn't say that the port is UDP, and the other end's port is in a lower range (under 1024, or under 32768). The flow waits with those that have no known client.
It is turned around if the other socket talks with three or more, as a resolver's does. Otherwise the catalog stands, so a true client on a low port stays one. A listed port under 1024 needs no such evidence.

**Rejected.** Reading a lone `/tcp` as TCP only would break what 0.3.0's docs promise. It would also leave the bug for a bare port, and for stored catalogs, which hold the two alike.
Port numbers alone would turn around every client that NAT gives a low port. Start times can't overrule the catalog, since a flow that lasts is cut at any packet.

**Tests.** `ChancePort.*`, and the tester's script.

**Still open.** A query to an unlisted server that gets fewer than three within the exporter's delay, as for NTP, has the same softflowd records as a call from it (`KnownIssue.ALoneQueryFromAServicesPortNumberIsACallByItsServer`).
Nor is anything turned around within one range of ports. A reply from a listed port of 1024 or more is still [a call too](exported-replies-between-listed-ports.md).

**Cost.** A true client is listed backwards if its server's port isn't written `/udp` and it calls from a listed port under 1024, or from one socket in a lower range to three servers. One more check for each exported record.

# An address was placed by the catalog alone, against the host's own records
State: fixed

**Found by** independent testers of edges and of perimeters (models).

**How it showed.** Docker gives each host's first container 172.17.0.2. The catalog had a cache at that address on one host, and a service on another host called its own
container there. A false `calls` was proved in about 40 s. In the second case `catalog discover` gave a floating address to the host that had it. After a failover, 275 calls
to the standby belonged to no service, and the default rules cut their client off.

**Cause.** The resolver asked the host's records only about addresses that the catalog lacked. A container's address that one host listed was that host's everywhere, and a request
that arrived for another host's address was dropped.

**Fix.** Each address that is this host's end of a record is local, and that wins over another host's container. It doesn't win over another host's own address, because a transparent
proxy also records those as its own end. A request for another host's address goes to the same service's instance here, or else to whoever listens.

Two more places had the mistake. Questions look an unlisted server's address up again, which would have brought the false caller back as a seen call, so that address is left out (`::`). And a pool that is
idle for a whole span has no record at the container's end, so the agent asks the routing table whether the server is behind a container's veth.

**Tests.** `Resolve.AContainerHereIsNotTheOneThatAnotherHostHasAtItsAddress`, `NorAreItsCallsThatHosts`, `AnAddressThatHasFloatedFromAnotherInstanceStillLeadsToTheService`, and
`ContainerTest.AnIdleConnectionToAContainerIsKnownToStayOnTheHost`.

**Rejected.** Making container addresses mean nothing on other hosts: pods' addresses are routed, and those calls are real.

**Cost.** On a host with containers, one route lookup in each span for each server with an open connection. A host that has only a flow exporter still depends on the catalog.

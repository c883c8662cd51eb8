# Datagrams that the firewall dropped counted as calls
State: fixed

**Found by** an independent tester of perimeters (a model).

**How it showed.** A stranger sent three DNS queries, and the perimeter dropped them all. The next rules admitted it, to the TCP port too.

**Cause.** The agent sees packets before netfilter, and a UDP flow was established by its first datagram. Demanding a reply would lose syslog and statsd.

**Fix.** At the server, a second program runs on the namespace's socket lookups, which come after the firewall. A channel with no reply and no such delivery is not recorded.

The sender's agent can't know, so the mapper joins the two ends. Unanswered datagrams are listed, and their evidence is used, only once the server has named that host as a client, or if the server has a host with no agent.

From reading the kernel, GRO also looks sockets up, before the firewall, once a host has a UDP tunnel. So a lookup counts only within 10 ms of its datagram. A faster stream of dropped ones on such a host may still count; we have not tried it.

**Rejected.** A cgroup program sees deliveries too, but it would serve the whole machine and needs the cgroup tree. Reading ICMP refusals at the sender misses rules that drop silently. Handing the server's verdict to the sender's detector,
as with reply trials, is a race, and one span that loses it lists the stranger for a day.

**Tests.** `DatagramTest.OnlyWhatPassesTheFirewallIsDelivered`, `RecorderTest.DatagramsAreRecordedOnlyIfTheyPassedTheFirewall`, `Datagrams.*`.

**Cost.** A program call for each socket lookup, and one more event for each inbound UDP flow in each span. A one-way call gets its owner up to a minute later. If NAT hides its sender behind an address that the catalog lacks, it is listed by that
address and not proved. Every shard gets the lists of UDP services' clients.

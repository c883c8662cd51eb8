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

**Two regressions from this fix**, found by an independent tester of it (a model). Both came from taking the server's silence about a host for proof that nothing arrived.

A syslog server on 5514 had 514 redirected to it. 657 lines arrived, the map had no call, and the default rules cut the sender off. The ingress hook comes before NAT, so it found no socket and made no flow, and no reply ever
made one. The hook now notes each sender's latest datagram that has no socket. If a socket lookup for that sender follows within 10 ms, for another port or address, the datagram was redirected and passed the firewall. The hook's
own search runs the lookup program too, so it clears the note first. We did not give such datagrams a flow at once: those for containers' published ports have no socket there either, and would be counted twice.
Test: `DatagramTest.ARedirectedDatagramIsReportedAtTheDialedPortIfItPassesTheFirewall`.

Two statsd senders, one behind a NAT gateway and one on its host's second address, delivered over 600 datagrams each and were not listed, since the server saw only outsiders. While a service has UDP clients outside the catalog, its
unconfirmed senders are now listed as `udp-unconfirmed`. Listing them as plain calls would have let a dropped stranger in again wherever one outsider calls, so these entries prove nothing and open nothing; the outside address is admitted.
Tests: `Datagrams.ThatMayArriveFromAnotherAddressAreListedAndProveNothing`, `PerimeterTest.DatagramsThatAreNotKnownToArriveAdmitNobody`.

**Three gaps in those two fixes**, found by an independent tester of the clients (a model). In each, about 4,000 datagrams arrived and their sender was not on the map.

- An old daemon was still bound to the redirected port, so the datagram had a flow and no note. The note is now also kept for a flow that awaits its span's delivery, and confirms that flow.
- The receiver had connected its socket to the sender. The kernel runs no lookup program for such a socket, and the plan turned a flow around only at a reply. The plan now does so at any datagram, and the flow is in doubt until there is a plan.
  Its datagrams count as delivered, since the socket chose their sender. So a firewall that drops them later goes unnoticed.
- The gateway was in the catalog, so the server had no outsiders. Any client now counts as a possible gateway. Only the service's shard knows of them, so that shard lists the senders.
  At first only a client that recorded no such call counted, so a gateway that also sent to the service hid the others (`Datagrams.BehindAGatewayThatSendsToTheSameServiceAreListed`).
  Comparing the two ends' counts would miss a small sender. The price is that a dropped stranger with an agent is listed too, as `udp-unconfirmed`. So a blast radius has such a sender only as a suspect (`BlastRadius.ASenderWhoseDatagramsSeemNotToArriveIsOnlyASuspect`).

Tests: `DatagramTest.ADatagramThatIsRedirectedPastABoundPortIsDelivered`, `AReceiverThatHasConnectedToItsSenderServes`, `Datagrams.ThatMayArriveThroughAHostOfTheCatalogAreListed`.

**Confirmation lasted as long as the sender's record**, so one that was let in and then cut off stayed listed and admitted while it sent. It now lapses after a day in which the server would have confirmed it and didn't.
Its edge goes a day after that. Tests: `Clients.WhoseDatagramsNoLongerArriveGoAfterADayThoughTheySend` and the two after it.

**Still open.** Datagrams to a receiver that has connected its socket count as delivered though the firewall drops them, since no hook of the namespace follows the firewall there. Only the one sender that the receiver chose is affected.
`KnownIssueOfDatagrams.OneThatIsDroppedAheadOfAConnectedReceiverCountsAsDelivered` shows it.

Exporters had [the same fault](exported-datagrams-of-strangers.md).

**Cost.** A program call for each socket lookup, and one more event for each inbound UDP flow in each span. A one-way call gets its owner up to a minute later. If NAT hides its sender behind an address that the catalog lacks, it is listed
and not proved, and a dropped sender to such a service is listed alike. Every shard gets the lists of UDP services' clients, outsiders too. An arriving datagram with no flow costs up to two more table lookups and an update.

**Since [asking or doubting](../ask-or-doubt.md).** The kernel's drop tracepoint takes back a connected receiver's delivery (`DatagramTest.OneThatIsDroppedAheadOfAConnectedReceiverIsNotDelivered`).

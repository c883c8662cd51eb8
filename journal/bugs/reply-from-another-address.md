# A UDP reply from another address than was dialed was proved as a call

State: fixed

**Found by** an independent tester of the clients (a model). A SIP proxy on port 5060 dialed its registrar's second address, or a multicast group, and the registrar's wildcard socket answered from its first address.
`registrar calls proxy` was proved in 80 s, and the true call was not.

**Cause.** Who speaks first was judged for each pair of addresses. The reply began a pair of its own, so it was a call.

**Fix.** The agent notes each unanswered request on a chosen port under a key that leaves out the server's address. At the server, a new flow that leaves for such a client is served. At the client, a new flow that arrives may as well be a
third host's request, as at a syslog relay. It is recorded as one, but earns nothing and is not held until it is answered. It has to stay listed, since the client's firewall takes it for a new connection. So the map shows it as seen, and never proves it.

**Weighed.** Putting such flows in doubt. But one that lasts under 2 s spoils its span, so a relay's passing senders would have stopped all tests on its host.

**A regression,** found by an independent tester of the fix (a model). A server broadcast "alive" from its own port every 10 s. That question never closed, so each true call to it was taken for a reply, and was not listed. A datagram to a group is now
a question for only 2 s. And if what was taken for a reply is itself answered from a chosen port, the flow is in doubt: listed, and not proved. A later tester confirmed that cost: a call that began just after a broadcast stayed unproved. Tests: the other two of `GroupDatagramTest`.

**The request itself** was not recorded at its server, so a sender to a group that got no reply was on no service's list of clients. The socket lookup hook gives no sign of delivery for groups, and anyone on the link can send to one.
So the agent now reports each sender to a port that has a socket once in a span, and the map lists it as `udp-unanswered`: named in blast radii and reviews, and not admitted to the host's own addresses. The rules leave its datagrams to the group alone.
A sender that is answered is a client by that reply, as before. Requests to a group inside a container are still not recorded.
Tests: `GroupDatagramTest.IsReportedAtItsServerOnlyIfASocketHasItsPort`, `Resolve.ARequestToAGroupGoesToThePortsServiceApartFromItsSendersOthers`, `Sighting.ASenderToAGroupIsToldAsUnanswered` and `ExportedClients.ThatSendToAGroupAreNeverTakenForOneWaySenders`.
It costs two table lookups for each such datagram, and a socket lookup for each that no socket takes.

**A sender with an agent** to a group that the catalog lists was still on no list, as a retester (a model) showed: each end left it to the other. A host's own flow now hides the server's sighting only if that flow is itself listed (`ExportedClients.AHostWithAnAgentIsListedThoughItOnlySendsToAGroup`).

**The default rules cut that sender** at a listed group, while they let any unlisted stranger through there, as a call that NAT might yet hide. Now they admit recorded senders at the group alone, with a warning, and refuse others. `--strict` admits only reviewed ones.
A broadcast is also listed if its service has only the subnet's address. A group's unlisted senders to a container are not recorded, and now need a reviewed line.
Tests: `PerimeterTest.AHostsOneWayDatagramsAreAdmittedAtAListedGroupAlone`, `Resolve.ABroadcastGoesToAServiceThatListsOnlyItsSubnetsAddress`, and on real nftables `test_unanswered_senders_are_admitted_at_a_listed_group_alone`.

**Open until [senders to groups became a doubt](../rules-for-each-host.md#doubts)** whose decision holds at every address (`test_a_decision_holds_at_groups_as_at_the_hosts_own_addresses`). The catalog has no netmasks, so only a host can tell its subnet's broadcast address from a floating one. The answer and the dry run say that a sender is blocked there though it is admitted (`KnownIssue.ASenderThatIsAdmittedAtASubnetsBroadcastAddressIsSaidToBeCut`). A guess from the address could make a dry run miss a cut.

**Tests.** `DatagramTest.AReplyFromAnotherAddressThanWasDialedIsNoCall`, `WhatMayAnswerARequestToAnotherAddressEarnsNoHolds`, `GroupDatagramTest.ItsReplyIsNoCall`.

**Cost.** A look-up for each datagram of an unanswered flow on a chosen port, and an insertion and a deletion for each new one. Requests that get no answer are not held if their service also sends, unanswered, to the port that they come from.

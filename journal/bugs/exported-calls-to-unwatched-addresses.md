# Exported calls to published ports and shared addresses were dropped
State: fixed

**Found by** an independent tester of the inputs (a model).

**How it showed.** A host's exporter also gave the address after NAT, and the catalog listed the container's published port: 5 of 7 spans were complete and empty, at 6 connections a second.
A call to a neighbour at a floating address was stored as outbound only, or with a /32 address not at all, and the map got a false `front calls back`.

**Cause.** "Neither end is a watched host" was taken for proof that a record is irrelevant. But the ends were always the inner addresses, and shared addresses were left out of those watched.

**Fix.** `Placement::ChooseEnds` takes, for each end, the outer address where the catalog knows only that. This also gives a masqueraded container's calls to its host, which were lost in the same way.
`PlaceShared` gives a shared address to its only instance, or else to the host that the exporter runs on. A router can't tell which of several instances has the address, so each gets the call as a count, and its span is untimed.

**Wrong guess.** We expected the inbound record to end the false edge. With all 8,407 calls stored at both ends the edge was still proved. It also needed the fix in attribution for local calls that carry an injector's stamp.
We weighed making a router's spans incomplete instead of untimed, but a host behind a load balancer would then never have a complete span.

**Tests.** `Assembly.ACallToAPublishedPortIsStoredAtThatPortAndAContainersCallAsItsHosts`, `ACallToASharedAddressReachesTheHostThatHasIt`, `ARouterCannotTellWhichInstanceHasASharedAddress`.

**Cost.** Hosts that share an address and are watched only by a router aren't tested in spans in which it is called.

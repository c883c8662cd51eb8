# A service that calls itself through a local proxy had over 2% of its requests held

State: partly fixed

**Found by** an independent tester of the holds (a model), while checking [the fix for own calls](a-port-called-twice.md).

**How it showed.** A service has ports 443 and 8000. Each request calls 8000 three times, through an unlisted nginx on the same host. 41 of 1,021 requests were delayed, and 39 of 811. With direct calls it was 21 or 22 of 1,340.

**Cause.** `own_calls.h` took a call for the instance's own only if its program had answered for the instance, and only if a second port was in use. The proxy never has, so each of its calls earned as a neighbour's request does.

**Fix.** An unlisted program that an instance has called gets one call to that instance as a neighbour for each answer that it gives to others, and can save 256. Its other calls are the instance's own.
So a proxy that serves nobody else earns nothing, and a sidecar earns what comes in from outside. A call that is known to be the instance's own is now so on its only port too.
The tester's case has 33 holds on 2,094 requests (1.6%).

**What we weighed, and didn't build.** Taking every call of such a program for an own one leaves a service behind a sidecar with the budget of its metrics port.
Sparing a proxy once anybody else has called it is undone by one health check.

**Tests.** `OwnCallsTest.CallsThatComeBackThroughALocalProxyEarnNoHolds`, `TheCallsOfOthersThroughTheSameProxyDo`, `NorDoTheyOnItsOnlyPort`, and `AlikeTest.OwnCallsDoNotRestIfTheInstanceHasNoOtherRequests`.
The traffic tests on loopback call from the program that answers, so they now start with an account of own calls alone.

**Two flaws in that fix,** found by an independent tester of it (a model). Only answers at unlisted ports saved calls, so one fetch from a listed gateway's status port made all that gateway's calls the service's own, and it was never held.
And each turn of a TLS handshake saved a call, so 5.5% were held behind a proxy that ends TLS. Answers now count at every port, and a connection's opening turns count once.
Tests: `OwnCallsTest.SoDoThoseThroughItsListedPort` and `TheTurnsOfOthersHandshakesWithTheProxyPayForNoOwnCalls`.

The same tester showed the first cost below with Node: a service that is called from its own process, and checked every 5 s by a monitor, is no longer held. We kept that, since its packets are those of a service that calls itself.

**Cost.** Each local request takes two or three more look-ups, and each answer one to three. The stack is as deep as before.
If most of a service's calls come from its own process, such as from another service in it, or from a program that it calls and few others do, then its budget is that of its other requests, if it has any.
Its first calls come before its program is known, so such a service can wait a minute for its first hold.

**Still open.** A proxy that also answers many others can pass back as many of the instance's calls. Calls through two proxies, or through a program that the service starts, count as a neighbour's. So do calls behind NAT on a service's only port.

Calls from a service's instances on other hosts count as requests (`KnownIssue.CallsFromASiblingInstanceEarnHolds`). Their packets are those of any other program on that host, so the agent that holds can't tell them apart.
It could only let no call from those hosts earn, and where services share their hosts that is every call. We didn't try having the caller's agent tell it.

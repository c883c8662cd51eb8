# A flow's direction was guessed at first sight, and taken for a fact
State: partly fixed

**Found by** an independent tester of edges (a model). The TCP case was already known.

**How it showed.** Two SIP servers both used port 5060. After a restart of the registrar's agent, the first datagram that it saw was a reply, and `registrar calls proxy` was proved. With different ports, the rule meant to mend that turned
the proxy's true calls into replies: 7,000 requests were never listed. An idle TCP connection whose listener had closed was listed as a call from its server.

**Cause.** Whoever spoke first was the client, and in the first 2 s a catalogued port was always the server.

**Fix.** For TCP, the kernel's counts tell: a socket that connected counts its SYN as an acknowledged byte, and an accepted one doesn't.

For UDP there are three steps. An ephemeral port against a low one settles it. Failing that, the last agent's answer does, which it leaves beside its budgets. Failing that, the flow is in doubt: it is never held, and its messages
are counted but not listed, so no test reads them. Doubt ends at a pause of 2 s.

A flow in doubt must still be listed one way or both. We looked for a sound rule and there is none: a client that thinks for 0.5 ms before a server that takes 20 ms sends the same packets as the reverse. "Who breaks the longest silence"
would be turned by one stall. In the tester's first scene the server takes 15 ms and the client thinks for 10, so the mean is wrong too. So one direction is dropped only if the other end breaks over three quarters of all silence.

**Still open.** A client that never pauses, on a flow that no agent saw begin, is listed as seen the wrong way round. Nothing is proved from it. `KnownIssue.AClientThatNeverPausesIsTakenForTheServerOfAFlowOlderThanTheAgent` shows it.

**Tests.** `DatagramTest.AFlowThatMayBeOlderThanTheAgentIsInDoubtWhateverThePlanSays`, `TheNextAgentKnowsWhichEndServes`, `DoubtedFlows.*`, `OwnersTest.AConnectionKeepsItsDirectionAfterItsListenerHasClosed`.
`ThePlanTurnsAroundAUdpFlowThatWasFirstSeenAtAReply` had a client on port 4000, which is the wrong rule itself, and now has one on 40000.

**Cost.** A busy flow between two chosen ports that is older than a host's first agent stays unproved until it pauses. The census fetches `tcp_info` for each connection.

# A flow's direction was guessed at first sight, and taken for a fact
State: fixed, but for a stated assumption

**Found by** an independent tester of edges (a model). The TCP case was already known.

**How it showed.** Two SIP servers both used port 5060. After a restart of the registrar's agent, the first datagram that it saw was a reply, and `registrar calls proxy` was proved. With different ports, the rule meant to mend that turned
the proxy's true calls into replies: 7,000 requests were never listed. An idle TCP connection whose listener had closed was listed as a call from its server.

**Cause.** Whoever spoke first was the client, and in the first 2 s a catalogued port was always the server.

**Fix.** For TCP, the kernel's counts tell: a socket that connected counts its SYN as an acknowledged byte, and an accepted one doesn't.

For UDP there are three steps. The last agent's answer settles it, which it leaves beside its budgets. Failing that, the socket, the plan and the other end's port may (see docs/owners.md). Failing that, the flow is in doubt: it is never held, and its messages
are counted but not listed, so no test reads them. Doubt ends at a pause of 2 minutes.

A flow in doubt must still be listed one way or both. We looked for a sound rule and there is none: a client that thinks for 0.5 ms before a server that takes 20 ms sends the same packets as the reverse. "Who breaks the longest silence"
would be turned by one stall. In the tester's first scene the server takes 15 ms and the client thinks for 10, so the mean is wrong too. So one direction is dropped only if the other end breaks over three quarters of all silence.

**Still open.** A client that never pauses, on a flow that no agent saw begin, is listed as seen the wrong way round. Nothing is proved from it. `KnownIssue.AClientThatNeverPausesIsTakenForTheServerOfAFlowOlderThanTheAgent` shows it.

**Tests.** `DatagramTest.AFlowThatMayBeOlderThanTheAgentIsInDoubtWhateverThePlanSays`, `TheNextAgentKnowsWhichEndServes`, `DoubtedFlows.*`, `OwnersTest.AConnectionKeepsItsDirectionAfterItsListenerHasClosed`.

**A regression from the first fix**, found by an independent tester of that fix (a model). A server on 50600 had a client on 4000. After one restart of the server's agent, `server calls proxy` was proved; 0.3.0 got it right.
We had let a high port against a low one settle the direction, with no doubt, and ahead of the last agent's answer, which such flows weren't even given. But that code runs only for sockets whose port was chosen, so a high
port at this end says nothing. The last agent's answer now comes first, and only the other end's port is weighed. A chosen high port with no answer is in doubt.

The same fix stopped the plan from turning a server on 8000 that connects its socket to a client on 4000. `ThePlanTurnsAroundAUdpFlowThatWasFirstSeenAtAReply` failed and said so, and we moved its client to 40000, taking
the test for the wrong rule. It wasn't: its socket is connected, and the proxy's in the bug is not. The test has 4000 again, and connected sockets on chosen ports are remembered too. Further tests:
`DatagramTest.AChosenHighPortDoesNotMakeAClient`, `TheNextAgentKnowsAServerOnAHighPort`, `NeitherPortsNorThePlanOverruleTheLastAgent`, `ThePlanEndsTheDoubtAboutAClientOnAHighPort`.

With no last agent, the host of a client on a low chosen port still takes a server on a high one for its client (`KnownIssue.AServerOnAHighPortIsTakenForAClientByItsCallersFirstAgent`). The server's agent is in doubt then, so no call
from it is proved. Doubting all such flows would leave every busy client of an ordinary UDP server unproved after an install.

**A late reply**, found by an independent tester of the clients (a model). One request took 15 s, the registrar's agent restarted meanwhile, and `registrar calls proxy` was proved again. All of the above applied only to an agent's
first 2 s, and a pause of 2 s ended doubt. Both assumed that no reply takes longer. There is now one silence, the 2 minutes after which a flow is forgotten anyway.

That alone would put in doubt every flow that starts just after an install. So the agent also asks the socket whether it has ever been given a datagram, which the kernel's receive stamp tells. One that hasn't can't be replying.
We didn't doubt arriving flows at once in those 2 minutes: a server's passing clients on low ports would fill the table and spoil every span. They come into doubt if they last 2 s.

A flow in doubt also counted as answered, so its guess was listed even if the other end knew better. It now waits for the server's word, like any datagram with no reply.
Tests: `DatagramTest.ALateReplyDoesNotOverruleTheLastAgent` and the three after it, `DoubtedFlows.AFlowOutlastsSpansOfSilence`, `Resolve.DatagramsWhoseDirectionIsInDoubtWaitForTheirServersWord`.

The two expected failures stay. Where both ends are in doubt, the packets of the two readings are the same. Listing both ways always would put a backward call beside every true one that the guess gets right today.
A reply that takes over 2 minutes still begins a new flow, and rule 2 (a connected socket on a listed port serves) is still a guess, though one that proves no call.

**Two more**, found by an independent tester of that fix (a model). A resolver that picks low ports picked some twice. Each such flow seemed to have lasted, came into doubt, and spoiled its span, for 4 minutes in all.
An arrival after a pause of 1 s now starts the 2 s again, unless the flow has already lasted. So an old flow whose first datagram was a reply, and whose every reply takes over 1 s, stays recorded as served at its client.
And a restart of the service ended the doubt, since a new socket began a new flow, at a reply. `registrar calls proxy` was proved once more. A flow in doubt now outlasts its socket.
With four `SO_REUSEPORT` sockets at each end, which sent at random, nothing was proved backwards in 3 minutes.
Tests: `DatagramTest.APortThatAResolverPicksAgainIsNotInDoubt` and `DoubtOutlastsARestartOfTheService`. The same tester saw that the tests set the time of attaching to an hour ago, which wrapped on a machine just booted. It is signed now.

**Cost.** A flow between two chosen ports stays unproved until it pauses for 2 minutes, if it is first seen in an agent's first 2 minutes, on a used socket, and no earlier agent knew it. Its service's channel on that host isn't tested meanwhile.
A new flow on a chosen port costs one more table lookup. The census fetches `tcp_info` for each connection.

**Since [the table of seen calls](../one-table-of-seen-calls.md).** The guess from the silence is gone. Each end that sends is recorded, with the doubt `DIRECTION`, and `DoubtedFlows.EitherEndMayBeTheClientWhicheverPauses` replaces the first expected failure. The server on a high port is still taken for a client by its caller's first agent.

**Since [asking or doubting](../ask-or-doubt.md).** The caller's agent doubts the flow too, unless the catalog lists its port. `DatagramTest.AnOldFlowFromAHighPortIsInDoubtUnlessThePlanHasThisEnd` replaces the last expected failure.

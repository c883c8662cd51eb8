# Calls from port 53, and replies from a new port, are listed the wrong way

State: partly fixed

**Found by** an independent tester (a model), as leads. The cases were rebuilt from its summary, on real sockets.

**From port 53.** Any flow that began with a datagram from port 53 to another port was taken for an answer whose query was missed. Now a socket that has never had a query follows the usual rules.
A name server that also calls from its port is still listed backwards. Ending the rule after the agent's first 2 minutes was weighed and not tried: a busy resolver's flows leave the kernel's table before its slow answers go out, and each would become a call.

**TFTP.** The server answers from a new socket with no chosen port, which is a client by every sign. Taking a datagram to a waiting client's port for a reply would hide true calls between peers that send from their listening ports, and a firewall without a helper takes it for a call too. It was left as it is.

**Cost.** Up to two more map lookups for a flow that begins by leaving port 53.

**Tests.** `DatagramTest.ASocketOnPort53ThatWasNeverAskedCalls`. Expected to fail: `KnownIssueANameServersCallFromPort53IsTakenForAnAnswer`, `KnownIssueAReplyFromANewPortIsTakenForACall`.

## That fix made a name server's replies calls

**Found by** an independent tester of the fix (a model), on real processes.

**How it showed.** A name server was bound to an inner address, behind DNAT that kept port 53. Of 1,073 records, 1,067 were backwards, and the map had 850 unexplained flows after 33 s.

**Cause.** "Never had a query" was read as "new, and no query was noted". A socket stays new once it was, and so does the next at its kernel address. A query finds no socket before NAT, so it isn't noted.

**Fix.** The socket itself is asked whether it has ever received anything.

**Cost.** Once a client on port 53 has had a reply, its new flows are listed backwards, as a name server's are.

**Test.** `DatagramTest.ANewNameServerBehindNatAnswers`.

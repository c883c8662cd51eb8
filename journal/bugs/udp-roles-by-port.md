# Calls from port 53, and replies from a new port, are listed the wrong way

State: fixed

**Found by** an independent tester (a model), as leads. The cases were rebuilt from its summary, on real sockets.

**From port 53.** Any flow that begins with a datagram from port 53 to another port is taken for an answer whose query was missed. Ending the rule after the agent's first 2 minutes was weighed and not tried: a busy resolver's flows leave the kernel's table before its slow answers go out, and each would become a call.

**TFTP.** The server answers from a new socket with no chosen port, which is a client by every sign. Taking a datagram to a waiting client's port for a reply would hide true calls between peers that send from their listening ports, and a firewall without a helper takes it for a call too. It was left as it is.

**Two fixes that were undone.** Independent testers (models) broke each on real processes.

- 6b16356d let a new socket with no noted query follow the usual rules. But a socket stays new once it was, and so does the next at its kernel address, and a query finds no socket before NAT. A name server behind DNAT had 1,067 of 1,073 records backwards.
- 09d9a65f asked the socket itself whether it had ever received anything. A name server behind DNAT that replies from a second socket then had 484 of 487 backwards. By then the fix helped a client only until its first reply.

**Tests.** Expected to fail: `DatagramTest.KnownIssueAClientsCallFromPort53IsTakenForAnAnswer`, `KnownIssueANameServersCallFromPort53IsTakenForAnAnswer` and `KnownIssueAReplyFromANewPortIsTakenForACall`. `ANewNameServerBehindNatAnswers` holds what a fix must not break.

**Since [asking or doubting](../ask-or-doubt.md).** Both kinds have the doubt `DIRECTION`. `DatagramTest.ACallFromPort53IsInDoubt`, `ANameServersCallFromPort53IsInDoubt` and `WhatANewPortSendsToAClientIsInDoubtWhileThatWaits` replace the expected failures.

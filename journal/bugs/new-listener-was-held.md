# A program that took a listed port at once had its first requests held

State: fixed

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** One program closes a listed port and another binds it within half a second. The second may be exempt, but its first requests were held under the first one's plan.

**Cause.** The kernel held by port. The agent's process polls for the tenant's end, and learns of the stranger from its first answer.

**Fix.** At a connection's first request, and at each datagram, the kernel looks up the socket that listens. If that has changed, nothing there earns or is held until 2 s after its first answer. The doubt ends after 30 s at the latest. At first that went only for UDP, which would have left a restarted TCP server that never answers, such as a log's, untested for good.

**Rejected.** The tracepoint for a socket's state would cost nothing for each connection, but it misses UDP, and a new container's network.

**Cost.** One socket lookup for each new connection or request datagram of a planned instance, and 2 s without holds after a restart.

**Behind a redirect** that lookup found no socket, so the bug stayed there at first. Now each SYN-ACK and each reply datagram tells where the dialed socket leads, and the kernel looks there too. That also notices a rule that turns to another port.
A rule may spread calls over several ports, which would then never have been held. So a socket that comes back within 10 s is not new.

**Test.** `NewListenersTest.NoRequestIsATrialUntilTheAgentCanHaveSeenWhoAnswers`, `OneThatTakesAPortBehindARedirectIsLeftAloneAtFirst` and `SoIsOneToWhichTheRedirectTurnsButNotSeveralThatTakeTurns`. Each failed before its fix, the last over TCP.

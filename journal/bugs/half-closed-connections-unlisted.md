# Half-closed connections were not listed

State: fixed

**Found by** an independent tester (a model), as a lead. The case was rebuilt from its summary, on real sockets.

**How it showed.** A connection on which one end had called `shutdown` and went on reading was in no census.

**Cause.** The agent asked the kernel only for established sockets.

**Fix.** It also lists those in `FIN_WAIT2` that a program still holds. One in `CLOSE_WAIT` may just have leaked, and would then keep an edge and a firewall rule for ever. So it counts only if its other end is held on this host, or has sent a packet in the last minute.

**Cost.** A leaked socket is listed for a minute more. A silent half-closed connection is listed only by the host that shut it down.

**Test.** `OwnersTest.HalfClosedConnectionsAreListed`. The minute has no test.

# A call that was in doubt at both ends was listed twice

State: fixed

**Found by** an independent tester who checked a record of requests (a model), as a lead.

**How it showed.** An exporter that saw only the clients' direction watched both ends of a call. The map and `perimeter` had two rows for it.

**Cause.** The server's row gave way only to a confirmed row of the client's.

**Fix.** It also gives way to one with the same doubt of the handshake. That costs nothing.

**Test.** `Clients.InDoubtAtBothEndsAreListedOnce`, which was seen to fail.

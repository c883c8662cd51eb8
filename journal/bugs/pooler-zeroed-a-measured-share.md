# A dependency behind a pooler's Unix socket became "0%, measured"

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** A service with a proved wait for its database was pointed at the Unix socket of a local pooler that the catalog lacked. Two minutes later `blast-radius` gave it a share and a gain of 0, though every request still waited. By reading, the edge would have been removed after a day.

**Cause.** A call over a Unix socket was dropped unless its server was a service. The service then seemed to call nothing.

**Fix.** Such a call is kept if its server makes calls in the same span, itself or through other Unix servers. It is then a call to a server outside the catalog, like one to a pooler on loopback.
Before Linux 6.3 no record shows these calls. There every service is taken to call an unlisted program on its host that calls a service.

**Cost.** `unexplained` also lists sockets such as a resolver's. Before Linux 6.3, the ranges of services beside an unlisted caller are wider, and an ended edge may need its retest to go.

**Limit.** A pipe or a socket pair to a program of another owner is still in no record. That was not tried.

**Test.** `Resolve.ACallOverAUnixSocketIsListedIfAnUnlistedServerMayPassItOn`, `CallTeller.AnUnlistedProgramMayPassOnCallsWhereUnixSocketsAreNotWatched` and `BlastRadius.AProgramBesideACallerMayPassOnItsUnwatchedCalls`. Each failed before its fix.

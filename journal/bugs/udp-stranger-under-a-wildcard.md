# A UDP stranger gave a service of both protocols a false edge

State: fixed

**Found by** an independent tester of the core and the agent (a model).

**How it showed.** A name server had TCP and UDP on every address. Another program bound the UDP port at the host's second address. It was held, and its calls were proved as the name server's.

**Cause.** Any client's UDP socket may have a TCP service's number, so once a service had a TCP tenant, no UDP socket was judged at all.

**Fix.** Only a socket that has never taken a request is excused.

**Cost.** None was measured.

**Test.** `TenantsTest.AUdpServerIsAStrangerAtTheSocketOfAServiceOfBothProtocols`.

# Connections that opened slowly were called refused

State: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** With two SYNs of each connection lost, 17 of 350 were listed as refused, though all were answered.

**Cause.** A record began as refused, and was written as it stood when its span was sealed.

**Fix.** Such a record has no duration, and now reads as still opening. A failure counts in the span in which it happens.

**What failed.** We weighed holding the record back until its end was known, but a crash would then lose it from a complete span. The first version also repeated the server's record, which an existing test caught.

**Cost.** A connection that fails after its span's seal has two records at its client. Unanswered connections from a virtual machine count only after 135 s.

**Test.** `ConnectingTest.ASlowHandshakeIsNoFailure`.

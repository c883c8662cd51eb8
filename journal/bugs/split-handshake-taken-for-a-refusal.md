# A connection whose first record ended in its handshake was stored as refused

State: fixed

**Found by** an independent tester of flow exports (a model), once, with `softflowd -b`.

**Cause.** softflowd reads packets a block at a time, and expires flows in between. If a block ends after a SYN, that flow is exported with the SYN alone, and the rest comes as a second record without one.
The first was stored as a refusal, and the second as an open connection. So the call was listed, but its start was lost.

**Fix.** At the seal, a refusal becomes a start if the same two ports carried data in that span or the next, and no other start explains it.

**Test.** `Assembly.AConnectionWhoseFirstRecordEndsInItsHandshakeIsNotRefused`.

**Cost.** A span with such a refusal is sorted twice. If the data come over a span later, the records don't differ from those of a refusal and an old connection, and are stored so.

# A handshake that outlasts its exporter's timeout is also a refusal
State: open

**Found by** reading, while fixing [resent SYNs](resent-syns-multiply-refusals.md).

**How it shows.** The first SYNs are dropped and exported, and a later one is accepted. That is stored as a refusal and a connection, though nothing failed to open.

**Cause.** The records are the same as those of a client that gave up and called again from the same port. Their rhythm makes that unlikely, but the refusal's span may be sealed before the last SYN is even sent. No fix was tried.

**Test.** `KnownIssue.AHandshakeThatOutlastsItsExportersTimeoutIsAlsoARefusal`.

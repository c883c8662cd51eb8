# A handshake that outlasts its exporter's timeout is also a refusal
State: partly fixed

**Found by** reading, while fixing [resent SYNs](resent-syns-multiply-refusals.md).

**How it shows.** The first SYNs are dropped and exported, and a later one is accepted. That is stored as a refusal and a connection, though nothing failed to open.

**Cause.** The records are the same as those of a client that gave up and called again from the same port. Their rhythm makes that unlikely, but the refusal's span may be sealed before the last SYN is even sent.

**Fix.** If a connection from the same port follows in the same span or the next, the attempt is stored as in doubt, and not as a refusal.

**What is left.** A span is sealed with only the next one in view, so a handshake of over 5 to 10 s still leaves a refusal. Linux resends for two minutes, and the accepted connection is exported later still. So a cure would hold back each span with an unanswered SYN for minutes, or never call a dead server's connections failed.

**Cost.** A true refusal is in doubt too if its port connects that soon.

**Test.** `Assembly.SynsThatAConnectionFollowsFromTheirPortAreNoSureRefusal`, and `KnownIssue.AHandshakeThatOutlastsTheNextSpanIsAlsoARefusal` for what is left.

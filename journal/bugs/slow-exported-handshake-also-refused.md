# A handshake that outlasts its exporter's timeout is also a refusal
State: fixed

**Found by** reading, while fixing [resent SYNs](resent-syns-multiply-refusals.md).

**How it shows.** The first SYNs are dropped and exported, and a later one is accepted. That is stored as a refusal and a connection, though nothing failed to open.

**Cause.** The records are the same as those of a client that gave up and called again from the same port. Their rhythm makes that unlikely, but the refusal's span may be sealed before the last SYN is even sent.

**First fix.** If a connection from the same port followed in the same span or the next, the attempt was stored as in doubt. A handshake of over 5 to 10 s still left a refusal.
We saw only two cures: to hold back each span with an unanswered SYN for minutes, or never to call a dead server's connections failed.

**Fix.** There is a third, which agents already used. The failure belongs to the moment at which the client gives up, and not to its first SYN. An attempt is over once it is reset or denied, or once its next SYN is overdue and would have been exported.
A span waits up to 15 s for that, which decides single SYNs and clients with a timeout of 5 s. An attempt that still goes on is in doubt in its own span, and is carried from seal to seal. It ends with a connection from its port, or with a `failure` in the span in which it is over.

**Cost.** A host with an unanswered SYN has that span sealed 4 to 15 s later. An attempt that is undecided when its collector stops stays in doubt.

**Tests.** `Refusing.AHandshakeThatEndsWellIsNoRefusalHoweverLongItTook`, `AnAttemptIsInDoubtWhileItGoesOnAndFailsInTheSpanInWhichItIsOver`, `Assembly.SynsThatAConnectionFollowsFromTheirPortAreNoSureRefusal`.

# A push after an acknowledgement passed for an answer

State: fixed

**Found by** an independent tester of the map's claims (a model).

**How it showed.** A service answered every request from memory. A background thread polled a feed and pushed each update to a subscriber, which acknowledged it. Within a minute the map said that the service depends on the feed, and `verify` passed.

**Cause.** Any message of a client's counted as a request, and the server's next as its answer. The same guess erred the other way where headers came first: the exchange seemed over before its call, which could bound a true gain at 0.

**Fix.** A message is an answer only where [that is shown](../../docs/internals/dependencies.md#answers): by the opening of the connection, by the server's silence in the client's pauses, or by holds. Times of exchanges with further messages bound nothing.

**What failed.** We first meant to ask whether a held request moves the next call, which is sharper than the answer. But a broker writes to its store on each acknowledgement. Comparing the client's pause with the latency is fooled by a slow subscriber. The first version also asked for holds of its own. Pulses supply enough, so that went. The tutorial's one paced connection earns few holds and is replaced after 1,000 requests, so a limit of 100 borrowed answers left out nine trials in ten.

**Cost.** Alone, it left the recall of `waits` and `depends` as it was on 120 simulated services after 15 minutes. Each listed message takes one more look-up, in the detector and in an agent that sums. A request that follows a handshake needs holds of its own, so its `gain_low` rises more slowly.

**Test.** `Talk.*` and `Analyzing.APushAfterAnAcknowledgementIsNoAnswer`.

# A TLS server that hung could look fast

State: fixed

**Found by** an independent tester of the changes to health and the chart (a model).

**How it showed.** A server finished its handshakes, but each call timed out after a second. `health` gave a median of 4 to 8 ms.

**Cause.** Under TLS 1.3, [tickets](health-timed-tls-tickets.md) were known only by the reply that followed them, and a hung server sends none. Under TLS 1.2, a request in a place where none has been answered is taken for a goodbye.

**Fix.** The agent marks each of a client's extra turns, and those with the length of a TLS alert. A first message of 128 bytes or more that such a turn follows may be a hello, and is not timed. Nor is the next exchange, unless it takes over twice as long and 5 ms more. Until something else is answered, the request counts as untimed.

**A second cause.** On real processes, a TLS 1.2 server that never answered had a median of 959 ms, for a timeout of a second. Its alert at the client's close passed for the reply. The client's agent now names such an alert `kNameOfGoodbye`, as the server's does, so no format changed. The request then counts as untimed, unless it was the client's own goodbye.
`RecorderTest.AnAlertAfterATimeoutIsNoReply` failed before. The same real processes now give no latency, and 102 ms for a server that answers in 100.

**What that broke,** by an independent tester of it (a model). Orderly TLS goodbyes, and Redis replies with an alert's length, left healthy calls with no latency. Only such a message that takes 100 ms or more now casts doubt (`AQuickReplyWithAnAlertsLengthIsTimed`). So a shorter timeout still passes for the latency.

**What failed.** The first fix remembered which edges had had tickets, so it missed a server that had hung from the start. It is deleted.

**Cost.** A quick first request has no latency under TLS 1.3, even with no tickets, or after a long plain login of one exchange. Tickets that are far slower than their hello would still pass for replies if four in five were.

**What the fix broke,** by an independent tester of it (a model). A slow first HTTP request, with two quick ones after it, passed for a hello, so the p99 was 1.7 ms for 100. A reply that is much quicker than its hello now has no latency, as in `ASlowFirstRequestIsNotLeftOutAsAHello`.

**Test.** `CallTimer.AServerThatHasAlwaysHungIsNotTimedByItsHandshake`. `ARequestThatIsQuickerThanItsTlsHelloIsTimed` shows a second fault that this mends: such a request was given its hello's latency.

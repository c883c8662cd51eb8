# Guessed servers pushed out a real one's clients

State: fixed

**Found by** an independent retester of flow exports (a model).

**How it showed.** A client called an exported host's unlisted port. The host then ran traceroute ten times, and the operator listed the port. Its perimeter left the client out, and the records had 300 calls from the traceroutes' targets.

**Cause.** A UDP flow whose ports don't show its client was listed both ways, though only one end had sent. Each of the two calls also passed for the other's reply.
So every ephemeral port became a called socket, and all sockets of a host shared 256 places.

**Fix.** Only an end that has sent is listed as a client. Answered flows and open connections can still be listed backwards, so TCP and UDP now have places of their own, and so have ports from 32768 up.

**Tests.** `Assembly.DatagramsWhosePortsTellNothingAreCallsOnlyByTheEndsThatSent`, `SocketClientsTest.ASocketMakesWayOnlyForItsOwnKind`.

**Cost.** A host may have 1,024 unlisted sockets on the map. Where ports don't tell and each direction has its own record, a reply counts only in its question's span.
256 guessed sockets in a day still push out a real one of their kind, such as a TCP server on port 50051.

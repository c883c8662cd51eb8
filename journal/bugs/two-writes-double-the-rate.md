# A request whose body follows its header counts twice

State: fixed

**Found by** an independent tester of the inputs (a model).

**How it showed.** A POST on a kept connection, whose two writes were over 300 µs apart, had twice its rate in `health`, the map and the blast radius. So did one with `Expect: 100-continue`.

**Cause.** A request starts after 0.3 ms of silence, or once its sender has heard from the other end.

**Fix.** A body looks like a second request that doesn't wait for the first, until the replies come. So each connection keeps a score: up for a round of two messages and one reply, and down for any other.
From a score of three, a round's second message is no request, unless it is as long as the first. A reply as long as "100 Continue" is left out of the round.

**Wrong guess.** We feared that such a request also earned twice the budget. It never did: only a turn earns, and only once in a longest request.

**Rejected.** Ignoring rounds of one message would also cover a connection with few POSTs among many GETs. But a server that acknowledges several requests at once has those same rounds, and by arithmetic its rate would be up to a fifth too low.

**Cost.** A client that usually sends two different requests at once, and gets one reply for both, now counts half. So does one that takes turns at two requests, of which the first has a reply of just that length.

**What is left.** A connection's first three such requests may count twice, as do those that are a minority on it, or have three pieces. If the reply has two pieces as well, the packets are those of two overlapping requests, so no fix is possible without reading them.

**The last fix.** No count can be exact, so [each rate is a range](../message-labels.md). Its lower end counts rounds, and its upper end messages. The score above only steers the best guess.

**Test.** `LabelsTest.ARequestIsSureOnceHoweverManyPiecesItHas`, and `ABodyIsNoRequestOfItsOwn` for the guess.

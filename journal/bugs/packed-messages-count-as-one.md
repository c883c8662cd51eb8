# Several replies in one packet are charged as one

State: closed, as a limit

**What is open.** Requests that are packed into one message let a single minute pass 2%. Expected to fail: `KnownIssue.PackedRequestsLetAMinutePassTheBudget`. The notes below are from when this counted as a stated limit.

A reply is now charged for every message since the last reply, and the estimates below are deleted. What no count can see is bounded by a chance: see [one assumption](../one-assumption.md). Test: `Connection.NorAreRequestsThatArePackedIntoAMessageOfTheUsualLength`.

**Found** by reading. A hold on a packet that answers two requests delays both, and the budget pays for one. Likewise, the requests that wait in a client behind a held one, as under Nagle's algorithm, are charged as at most one.

**Cause.** The agent reads no payload, so such a packet looks like one long message. Replies vary too much in length to be counted by it alone.

**Fix.** A packet of replies is charged for the connection's open requests, but for no more than its shortest recent reply would fit. Either limit alone would price out ordinary traffic: the first an upload in pieces, the second any long reply.

**Cost.** Fewer reply holds where requests overlap and replies vary in length.

**Tests.** `PacketTest.AHeldPacketOfTwoRepliesIsChargedAsTwo`, `PaceTest.APacketAnswersAsManyOpenRequestsAsFitInIt`.

**Still open.** Five packed replies that are shorter than any before are the same packet as one usual reply (`KnownIssue.PackedMessagesThatAreShorterThanAnyBeforeCountAsOne`). Packed pushes answer no request, and count as one.
Messages that wait in their sender never reach this host meanwhile, so no count of them is possible. For these, one request in 16 earns nothing, and nor do a quarter of the bytes where requests overlap. That is a margin, not a bound.

**Why no rule can close it.** Take two kinds of traffic on one kept-alive connection, with the same packets at the same times.

1. 100 requests of 100 bytes in a minute, each answered by 100 bytes before the next. This is plain HTTP, and an agent that never holds here maps no pool.
2. The same, but one of those exchanges packs five requests of 20 bytes, and five replies.

The agent acts alike in both. So with some chance it holds that one exchange, which delays 5 of 104 requests. Only a charge of one request for each byte is safe for every reading, and a reply of 1,000 bytes would then need 50,000 requests.
A sender can also keep any number of messages waiting behind a hold without sending anything, so no charge at all bounds those.

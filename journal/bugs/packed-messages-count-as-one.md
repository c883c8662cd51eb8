# Several replies in one packet are charged as one

State: partly fixed

**Found** by reading. A hold on a packet that answers two requests delays both, and the budget pays for one. Likewise, the requests that wait in a client behind a held one, as under Nagle's algorithm, are charged as at most one.

**Cause.** The agent reads no payload, so such a packet looks like one long message. Replies vary too much in length to be counted by it alone.

**Fix.** A packet of replies is charged for the connection's open requests, but for no more than its shortest recent reply would fit. Either limit alone would price out ordinary traffic: the first an upload in pieces, the second any long reply.

**Cost.** Fewer reply holds where requests overlap and replies vary in length.

**Tests.** `PacketTest.AHeldPacketOfTwoRepliesIsChargedAsTwo`, `PaceTest.APacketAnswersAsManyOpenRequestsAsFitInIt`.

**Still open.** Five packed replies that are shorter than any before are the same packet as one usual reply (`KnownIssue.PackedMessagesThatAreShorterThanAnyBeforeCountAsOne`). Packed pushes answer no request, and count as one.
Messages that wait in their sender never reach this host meanwhile, so no count of them is possible. For these, one request in 16 earns nothing, and nor do a quarter of the bytes where requests overlap. That is a margin, not a bound.

**Why no rule can close it.** Any packet of n bytes is also a packet of n one-byte messages, and the agent must act alike in both cases. So the only bound for every reading charges a request for each byte.
A reply of 1,000 bytes would then need 50,000 requests. A sender can keep any number of messages waiting behind a hold without sending anything, so no charge at all bounds those.

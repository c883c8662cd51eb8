# `health` takes a slow subscriber's push for a reply

State: fixed

**Found by** reading the code.

**How it showed.** The time from an acknowledgement to the next push is given as a latency.

**Cause.** At the client, that looks just like a request and its reply.

**Fix.** A connection is untimed if its server speaks twice in a row, or if its client has followed sixteen messages within a millisecond each. So is one whose server keeps its own pace however late the client speaks.

**What is left.** If pushes come every 20 ms and each is acknowledged after just 5 ms, the client's records are those of a client that rests for 5 ms after each reply of 15 ms. No rule on them can be right for both. Random pushes that seldom come before the acknowledgement look like random latencies too.

**What failed.** The [pairing](../../docs/internals/dependencies.md#answers) that claims use would refuse those. But a caller's records have no holds, so it would also refuse every client with a steady pace, and every request after a handshake. A cure needs the server's verdict to reach the caller's host.

**Cost.** A client that calls in a tight loop on one connection has no latency. Nor has one whose server answers on each tick of a timer.

**The last fix.** Health's own pairing is gone, and it times [what `Pairing` vouches for](../message-labels.md#health). A steady subscriber still passes if it puts off each acknowledgement for over nine tenths of the period, since it then has a poller's packets.

**Test.** `CallTimer.APushAfterAnAcknowledgementIsNoReply`, whose case of 5 ms was the expected failure. `APoolAPollerAndARowOfQueriesAreTimed` is its control.

# `health` takes a slow subscriber's push for a reply

State: open

**Found by** reading the code.

**How it showed.** The time from an acknowledgement to the next push is given as a latency.

**Cause.** At the client, that looks just like a request and its reply.

**Fix.** It is partial. A connection is untimed if its server speaks twice in a row, or if its client has followed sixteen messages within a millisecond each. A subscriber that takes longer is still timed.

**What failed.** The [pairing](../../docs/internals/pairing.md) that claims use would refuse it. But a caller's records have no holds, so it would also refuse every client with a steady pace, and every request after a handshake. A cure needs the server's verdict to reach the caller's host.

**Cost.** A client that calls in a tight loop on one connection has no latency.

**Test.** `CallTimer.APushAfterAnAcknowledgementIsNoReply`, and `KnownIssue.ASlowSubscribersPushPassesForAReply` for what is left.

# Several replies in one packet are charged as one

State: open

**Found** by reading. A hold on a packet that answers two requests delays both, and the budget pays for one. Likewise, the requests that wait in a client behind a held one, as under Nagle's algorithm, are charged as at most one.

**Cause.** The agent reads no payload, so such a packet looks like one long message. Replies vary too much in length to be counted by it, as overlapping requests are.

**What covers it.** One request in 16 earns nothing, and nor do a quarter of the bytes where requests overlap. That is a margin, not a bound.

**Test.** `KnownIssueOfPacking.AHeldPacketOfTwoRepliesIsChargedAsTwo`, on the real BPF programs. Waiting in the sender has no test. Hand-built frames can't show it, and with real sockets it depends on writes that fall within a hold of under 3 ms.

# A trial is joined to another owner's reply

State: fixed

**Found by** a reading of the code, and shown in a unit test.

**How it showed.** A server's trial is joined to a reply at the client by name. A datagram's name is its length and 16 bits: its IP ID, or else the client's port. So a held reply to a busy owner can have the name of a reply to a quiet one.
The hold is then subtracted from a reply that never had it, and the score sees the coin. In the test that proved a false `waits`.

**Cause.** A name had to be unique only within one owner's channel, and only among the replies that were recorded.

**Fix.** It must be unique among all of the host's replies from that service. For UDP, no trial is joined while one of those channels is thinned.

**Test.** `Analyzing.ATrialIsNotJoinedToAnotherOwnersReply`. The rule for thinned channels has none.

**Cost.** A host that sends over 400 datagrams a second to one service proves no wait for it while that channel is thinned.

# A burst on one connection waited behind a hold at no cost to its client's credit

State: fixed

**Found by** `ripplemesh faults --no-agent app-north --holder-seconds 110`, in one of two runs of six minutes. One hold of 1.3 ms kept nine calls of one client waiting, on a multiplexed connection.
The promise is 2% of a client's calls plus four, and the checker allows eight. That client had 0.1% of its calls held in all. Of 139 holds on multiplexed services in five runs, two others kept five calls waiting.

**Cause.** A client's credit counts requests as the budget does, so a connection has at most one in each 100 ms. The other messages of a burst were paid for from the instance's budget of messages, but cost the client's credit nothing. Only the lane's 16 places limited them.

**A first mend** let a hold keep at most four messages waiting. But each of the four holds that a client may have in a row could still do that.
Charging those to the credit of requests would end nearly every hold on a busy connection, which earns only ten requests a second.

**Fix.** Each client has a second credit, by the same rules, that counts messages. It pays for a held message and for each that waits behind one, and a message that it can't pay for ends the hold. That replaces the limit of four, which follows from it.

**Cost.** A client that has just had a hold gets a shorter next one if a message comes behind it, and a reply that may answer over four messages is never held. The simulator doesn't model this credit.

**Tests.** `PacketTest.AClientPaysForEachMessageThatWaitsBehindAHold` and `AFifthMessageEndsAHoldThoughTheBudgetWouldCoverIt`.

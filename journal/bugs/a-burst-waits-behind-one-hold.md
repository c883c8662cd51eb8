# A burst on one connection waited behind a hold at no cost to its client's credit

State: open

**Found by** `ripplemesh faults --no-agent app-north --holder-seconds 110`, in one of two runs of six minutes. One hold of 1.3 ms kept nine calls of one client waiting, on a multiplexed connection.
The promise is 2% of a client's calls plus four, and the checker allows eight. That client had 0.1% of its calls held in all. Of 139 holds on multiplexed services in five runs, two others kept five calls waiting.

**Cause.** A client's credit counts requests as the budget does, so a connection has at most one in each 100 ms. The other messages of a burst were paid for from the instance's budget of messages, but cost the client's credit nothing. Only the lane's 16 places limited them.

**Mended in part.** A hold now keeps at most four messages waiting, and a fifth ends it. With a caller that sends twelve calls at once, three holds kept four waiting each, where the older build's two kept two and five.
The cost is that holds are cut short on a connection with over about 2,500 messages a second. We have not measured what that does to proofs there.

**Left.** Each of the four holds that a client may have in a row can still keep four of its calls waiting, if its calls come in bursts. No run has shown that.
Charging those to the present credit would end nearly every hold on a busy connection, which earns only ten requests a second. A second credit that counts messages would be exact. `Balance` has room for one, and it was not tried.

**Test.** `PacketTest.AFifthMessageEndsAHoldThoughTheBudgetWouldCoverIt`.

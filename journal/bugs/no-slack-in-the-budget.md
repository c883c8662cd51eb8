# The budget had no slack, and a client could have five holds in a row

State: fixed

**Found by** an independent checker of histories (a model). It counted 2.09% in the 60 s that began at a hold, and five holds in a row for one client where the guide said four.

**Cause.** At each hold, the 60 s before it were within 2%. A window that begins at a hold has other requests, and fewer if the traffic falls. New connections earned a whole request each, so nothing was spare.
A client could save four holds, and also have one in advance.

**Fix.** One hold in 17 is left unspent. An instance's first 16 holds in a minute are not affected, so 50 requests still allow one. A client can save three, which makes four in a row.
No count can bound every window that begins at a hold, since traffic may stop right after it. The promise is for clock minutes, and for the 60 s before each hold.

**Tests.** `AlikeTest.ABusyInstanceLeavesSomeOfItsBudgetUnspent`, `TrialTest.FollowersCannotAimAtAClient`.

**Cost.** A busy instance can spend 1.88% instead of 2%.

**Several requests in one packet.** After that, our fault checker once found a client of a multiplexed service 8.9 holds above its 2%, against its limit of 8. An earlier build had reached 8.1. That history was not kept,
but in the next one a single hold delayed up to three requests, and the agent charged a packet as one. So where requests overlap, a packet costs as many of the connection's shortest recent requests as would fit in it,
and is held only if the client can pay (`PaceTest.WhereRequestsOverlapALongPacketCountsAsSeveral`, `TrialTest.APacketOfMoreRequestsThanAClientCanPayForIsNotHeld`). That this caused the 8.9 is inferred.
The cost is that a request over four times as long as its neighbours is not held on such a connection. Several replies in one packet still count as one.

**2.1% of datagrams under CPU steal.** A tester (a model) timed that share as delayed in one minute. With no hold at all, we timed 0.1 to 0.5% of datagrams as over 0.9 ms late on a crowded machine, so we take it for that noise on top of 1.88%. We didn't repeat the minute itself.

# The budget had no slack, and a client could have five holds in a row

State: fixed

**Found by** an independent checker of histories (a model). It counted 2.09% in the 60 s that began at a hold, and five holds in a row for one client where the guide said four.

**Cause.** At each hold, the 60 s before it were within 2%. A window that begins at a hold has other requests, and fewer if the traffic falls. New connections earned a whole request each, so nothing was spare.
A client could save four holds, and also have one in advance.

**Fix.** One hold in 17 is left unspent. An instance's first 16 holds in a minute are not affected, so 50 requests still allow one. A client can save three, which makes four in a row.
No count can bound every window that begins at a hold, since traffic may stop right after it. The promise is for clock minutes, and for the 60 s before each hold.

**Tests.** `AlikeTest.ABusyInstanceLeavesSomeOfItsBudgetUnspent`, `TrialTest.FollowersCannotAimAtAClient`.

**Cost.** A busy instance can spend 1.88% instead of 2%.

# A gain's upper end took a first query for a handshake

State: fixed

**Found by** our own check on real servers, where 2 of 48 intervals missed.

**How it showed.** A request opens a connection and makes two queries on it. Its gain is 2, and the interval ended at 1.03.

**Cause.** The rates assume that a new connection's first exchanges are one request. The upper end used that count, though no record can check it.

**Fix.** The upper end counts every exchange. The estimate still makes the assumption.

**Cost.** Where each call has a new TLS connection, `gain_high` is about three times what it was. The median width on our two sets of scenes is now 1.11 and 0.98 gains, and 1.06 and 0.74 without their handshakes.
`Depends.HasIntervalsThatHoldOnScenesAgainstThem` asked for under 1.1 with handshakes, which only the wrong bound could give. It now asks for that width without them, and, at a reviewer's (a model's) request, for under 1.15 with them.

**Test.** `Gains.HaveIntervalsThatAllowForTwoQueriesOnANewConnection`, which was seen to fail.

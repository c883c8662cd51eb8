# Subscribers with short sessions borrowed other clients' proof

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** A service answered six looping clients from memory in 40 ms. It also pushed the results of a background poll, every 40 ms, to a subscriber that acknowledged each and reconnected after 60. The map said that it depends on what it polls.

**Cause.** Connections that look alike share their bets, and each new one borrows afresh. But a won bet shows that *some* of them wait, and borrowing needs *all* to.

**First fix.** Each kind of exchange also runs the opposite test. If all wait, a held one's latency less its hold is among the lowest hundredth no more often than any other's. Two or three such early answers end the borrowing.
The test also runs on the change from a connection's last latency, since a slower subscriber is never early for its kind.

**What failed.** That alone still gave the false edge in one of two real runs, on crowded cores, where we think that noise hid the early answers. We had again taken "none found" for "none".
So wherever long rows of messages occur, their lookalikes now borrow only once the test has shown, at odds of 7 to 1, that under a tenth don't wait.

**What that left.** No number of holds can show that the share of subscribers is zero, so one among a hundred lookalikes still passed.

**Fix.** Nothing is lent. A connection is shown only by its opening, its own pauses or its own holds. The shared bets and the opposite test are deleted, and stored waits go stale at the upgrade.

**Weighed, and not built.** Lending only a connection's first slow message, or only to claims that involve most of the lookalikes. Each leaves a narrower scene with a false edge.

**Cost.** On the same 24 meshes and seeds, `calls` went from 5,947 to 5,930, `waits` from 1,356 to 1,228, and `depends` from 2,891 to 2,540. The demo loses one wait.
No connection of under 35 exchanges proves a wait in a loop or [after a handshake](handshake-stops-waits.md). A lone busy loop earns few holds, so it may be closed before they show it.

**Test.** `ShortSessions.OfASubscriberBorrowNothingFromAnyNumberOfLookalikes`, whose case of 100 failed before. Four tests that needed lending are replaced. The tester's scene passes on real processes.

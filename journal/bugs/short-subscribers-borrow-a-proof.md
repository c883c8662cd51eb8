# Subscribers with short sessions borrowed other clients' proof

State: partly fixed

**Found by** an independent tester of the core (a model).

**How it showed.** A service answered six looping clients from memory in 40 ms. It also pushed the results of a background poll, every 40 ms, to a subscriber that acknowledged each and reconnected after 60. The map said that it depends on what it polls.

**Cause.** Connections that look alike share their bets, and each new one borrows afresh. But a won bet shows that *some* of them wait, and borrowing needs *all* to.

**Fix.** Each kind of exchange also runs the opposite test. If all wait, a held one's latency less its hold is among the lowest hundredth no more often than any other's. Two or three such early answers end the borrowing.
The test also runs on the change from a connection's last latency, since a slower subscriber is never early for its kind. A kind asks for holds until it has had 40.

**What is left.** No number of holds can show that the share of subscribers is zero, so one among a hundred lookalikes still passes. Lending nothing would be sound, but then no connection of under 32 exchanges could prove a wait after a handshake or in a loop.

**Cost.** Two more sets of 256 latencies for each kind, and some more holds on services with short connections. Where subscribers are found, the loops that look like them prove no wait until they last long enough to bet alone.

**Test.** `ShortSessions.BorrowNothingOnceTheirHoldsHaveFailed`, which was seen to fail, and `Talk.ShortLoopsRestOnEachOthersHolds`. Expected to fail: `ShortSessions.KnownIssueARareSubscriberPassesForItsManyLookalikes`.

# Subscribers with short sessions borrowed other clients' proof

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** A service answered six looping clients from memory in 40 ms. It also pushed the results of a background poll, every 40 ms, to a subscriber that acknowledged each and reconnected after 60. The map said that it depends on what it polls.

**Cause.** Connections that look alike share their bets, and each new one borrows afresh. But a won bet shows that *some* of them wait, and borrowing needs *all* to.

**Fix.** Each kind of exchange also runs the opposite test. If all wait, a held one's latency less its hold is among the lowest hundredth no more often than any other's. Two or three such early answers end the borrowing.
The test also runs on the change from a connection's last latency, since a slower subscriber is never early for its kind.

**What failed.** That alone still gave the false edge in one of two real runs, on crowded cores, where we think that noise hid the early answers. We had again taken "none found" for "none".
So wherever long rows of messages occur, their lookalikes now borrow only once the test has shown, at odds of 7 to 1, that under a tenth don't wait.

**What is left.** No number of holds can show that the share of subscribers is zero, so one among a hundred lookalikes still passes. Lending nothing would be sound, but then no connection of under 32 exchanges could prove a wait after a handshake or in a loop.

**We tried that, and undid it.** With nothing lent, the case of a hundred passed. On the same 24 meshes and seeds, `calls` went from 5,947 to 5,930, `waits` from 1,356 to 1,228, and `depends` from 2,891 to 2,540, which seemed a fair price.
Real software paid far more. No wait was proved behind TLS without keep-alive. The tutorial, whose one client nginx cuts off after each 1,000 requests, took 168 s in one run and did not end in five, some of them on an overloaded machine. With lending back, four runs took 89 to 107 s. The simulator has few such clients.
The false edge needs a client that doesn't wait, among others with its latency that do. We judged the new bug the worse one, when only a unit test had shown that.
It has since been shown on real processes, in one run of a scene made for it. A client said QUIT and closed 20 ms later, beside two that logged in and asked, and gave a false `depends` after 103 s. So the choice is a close one. Lending only to connections of many exchanges should mend that scene and keep the tutorial, but would lose TLS without keep-alive. It was not tried.

**Cost.** Two more sets of 256 latencies for each kind, and about 25 more holds before short loops can prove a wait, or far more if their latencies are noisy. Where subscribers are found, the loops that look like them prove no wait until they last long enough to bet alone.

**The last fix.** The lending is gone, with the opposite test that guarded it. [Its own entry](../own-evidence.md) has the argument and the cost. One clear hold now shows a part of a steady connection, which is slow on crowded cores.

**Test.** `ShortSessions.BorrowNothingFromTheirLookalikes`, whose case of a hundred was the expected failure, and `Talk.NothingShowsTheOnlyExchangeAfterAHandshake`.

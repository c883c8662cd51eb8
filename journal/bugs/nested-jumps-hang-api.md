# Nested jumps took all of the API's threads

State: fixed

**Found by** an independent tester of exports and the API (a model), on 0.4.0. Rules with eleven chains, each jumping ten times to the next, were never answered. The threads stayed taken after the clients had left, and `/healthz` gave 200.

**Cause.** Each jump ran its chain again, no request had a deadline, and nothing watched the threads.

**Fix.** A walk remembers which sources came back from each chain, so those rules are now answered. Refusing them by a count of jumps was the alternative, but the kernel takes them. Reading YAML and comparing rules end when the client has left, or after two minutes. A controller is unhealthy while readers have waited 10 s for a thread.

**Cost.** A client that closes its sending side gets 503 for a comparison that takes over 2 s.

**Test.** `HostileInput.NestedJumpsAreFollowed`, `RequestScope.*` and `OneThread.IsStuckUntilTheClientOfAnEndlessRequestLeaves`.

# Joined agents lose controllers that move

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** After all three had moved, an agent's new services were not adopted, and it missed its own revocation.

**Cause.** It saved each new list, but dialed the one that it had at its start. The failure was logged only at debug level.

**Fix.** It dials the newest list. If no controller answers, it asks its collectors where they are, and logs a warning if that lasts.

**Cost.** None that matters.

**Test.** `JoinedAgent.FollowsTheControllersListsUntilItJoinsAgain` and `JoinedAgent.AsksItsCollectorsWhereTheControllersHaveGone`.

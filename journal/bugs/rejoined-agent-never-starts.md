# An agent that joins again in another site never starts

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** It exited at each start, since no collector was in its site.

**Cause.** The lists of nodes in its data folder replaced those of the newer config.

**Fix.** The saved lists name the key to which they were given, and count only for that key.

**Cost.** None that matters.

**Test.** `JoinedAgent.FollowsTheControllersListsUntilItJoinsAgain`.

# Without TCP flags, a port that was used again started no connection
State: fixed

**Found by** an independent tester of the inputs (a model). A client's 4,000 ports came round every 20 s, and complete spans held 3,006 of 9,952 starts.

**Cause.** Any flagless record within the delay of the last one with the same ends was its continuation, and extended that time.

**Fix.** The end reason (element 136) is read, and a connection that ended has no continuation: 10,884 of 10,884 starts are stored. Without that word, a record after a brief one may be a new connection or an idle one that woke.
It is stored as both, a start and an open connection, so that attribution still allows for requests that it can't see.

**Test.** `Assembly.WithoutFlagsAPortThatIsUsedAgainStartsAConnection`.

**Cost.** With neither flags nor an end reason, a dry run counts such a connection twice. A port used again after a connection of over a second still counts only as open.

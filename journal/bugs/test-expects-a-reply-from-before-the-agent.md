# A test expected both ends to list a reply whose request came before the agent

State: fixed

**Found by** CI, once.

**How it showed.** `AgentProcessTest.ReportsEveryMessageWithItsOwnerItsNameAndItsTrial` found that the two ends of a loopback call listed different replies.

**Cause.** The test starts its load before the agent. If the hooks go on between a request and its reply, the client's end leaves that reply out on purpose, since nothing tells whose it is. The server's end lists it. So the test was wrong, in the one run of some tens in which that happens.

**What failed.** Twenty runs on one crowded core all passed. The load runs in real time, so on one core the agent never starts between a request and its reply. With three cores and 30 times the load, 3 runs of 12 failed, each by one reply that no request came before.

**Fix.** The test leaves out just those replies, at the server's end, and still demands that all others are equal.

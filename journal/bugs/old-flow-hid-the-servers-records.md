# A dead agent's old flow hid what the server saw of its host

State: fixed

**Found** by an independent tester of perimeters (a model). A host's agent stopped for good, and a new service there made 1,300 calls to a database with an agent. The blast radius did not name it, and the rules refused its host.

**Cause.** What a server saw of a client host was dropped if that host had ever recorded a call to the service. A host's flows age by its own complete spans, so a dead agent's never did. A day later the host's own flows were hidden too, leaving nothing. A living agent that missed a nightly call had the same effect, since last night's flow was about to expire.

**Fix.** The server's record is dropped only if the client has reported in the last 30 s (3 minutes for a flow exporter), and has shown that call in its last 7 minutes.

**Tests.** `Clients.WhoseAgentHasDiedAreListedFromTheServersRecords` and `WhoseAgentMissedTheirDailyCallStayListed`.

**Cost.** While a client's reports lag, its calls are listed twice, once with its host's services as suspects.

# An exempt program was held when an allowed one's port was redirected to it

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** A rule redirected an allowed, adopted unit's port to an exempt unit on the same host, and both stayed up. The exempt one got 116 holds in 120 s, on the other's account.

**Cause.** The kernel chose the instance by the socket that was dialed. A redirect only caused 2 s of doubt, after which the agent's process was to name a stranger. But a lease has no strangers.

**Fix.** Each flow notes whether another socket answers than the one that was dialed. A SYN-ACK tells that, or else a reply. If a lease lacks that socket, the flow neither earns nor is held.
Whatever answers in a pod's own network is still the pod's, so sidecars change nothing.

**Cost.** An adopted service gets no holds on calls that its host redirects to another program, such as a transparent proxy. Each payload has one more test of a flag.

**Test.** `NewListenersTest.ALeaseLeavesOutAnothersSocketToWhichItsOwnIsRedirected` and `RedirectedLeaseTest.AConnectionThatIsOlderThanTheAgentIsLeftOutToo` failed before the fix.

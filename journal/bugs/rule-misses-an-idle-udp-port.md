# An exemption by port missed a program whose UDP port was idle

State: fixed

**Found by** an independent tester of the core and the agent (a model).

**How it showed.** A rule exempted port 8125. The program had that bound, and served TCP on another. It was held like any allowed one.

**Cause.** A bound UDP socket may be a client's, so it counted only once it had taken a request, or if the plan listed its port. Rules' ports are in no plan.

**Fix.** A port below the ephemeral range that a process has kept for 3 s is among its traces. Those bring a rule's limits, lift none, and name nothing.

**Cost.** A client that keeps such a port can come under a rule for it.

**Test.** `ProcessTreeTest.AnIdleUdpPortCountsOnlyIfItOutlastsACall`.

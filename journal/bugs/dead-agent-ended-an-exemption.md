# An exempt service's calls were held ten minutes after its agent died

State: fixed

**Found by** an independent tester of the agent and of joining (a model), on real processes.

**How it showed.** The callee began to hold them after 594 s.

**Cause.** Only hosts with an open instance were spared, and a silent host's instances end.

**Fix.** Every host in an exempt service's [footprints](../limits-follow-programs.md) is spared. A retired host's addresses are spared until another host has them.

**Cost.** Calls from a host that an exempt adopted service has left are not held until the exemption is lifted.

**Test.** `Adopting.AnExemptionNeedsNoAgentAndEndsOnlyByAnOrder`.

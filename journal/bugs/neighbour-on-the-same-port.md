# A second program on an adopted port was taken for the first

State: fixed

**Found by** an independent tester of the agent and of joining (a model), on real processes.

**How it showed.** The exempt pay started on shop's port at another address. It was held, and its calls were proved as shop's.

**Cause.** A lease had a port on all of its host's addresses.

**Fix.** A lease's port has the address that its program is bound to, and each of the two is adopted.

**Rejected.** Taking the port from both, as the manual said, would still misname the second until the next survey.

**Cost.** A server that is bound to one address gets a new lease when its agent is upgraded.

**Test.** `Surveying.TwoProgramsOnOnePortEachGetTheirOwnAddress`, `Adopting.CallsToOnePortAreNamedByTheirAddress` and `Program.ANeighbourOnTheSamePortIsNotTheInstance`.

# A stopped agent's last calls stayed off the map for ten minutes

State: fixed

**Found by** an independent tester of the servers under faults (a model). `flows query` printed a call that the map listed only after 617 s.

**Cause.** An incomplete span may yet get a complete piece, so its turn came only after a later span or ten minutes of silence. Nothing read it meanwhile.

**Fix.** The rereader reads any span that is still incomplete 10 s after its end, at its next look. The span keeps its turn for tests.
The finder pointed at the rule that a sealed, lossy span doesn't release itself. Changing that would have missed a killed agent, whose last span has no seal.

**Cost.** While a host is silent, its detector lists up to two more minutes every 30 s.

**Test.** `Detecting.TheLastCallsOfAStoppedOrKilledAgentAreToldWithinAMinute`.

# Restarting the agent ended its rest

State: fixed

**Found by** an independent tester of the agent and of joining (a model), on real processes.

**How it showed.** Holds began again 5.5 s after one of over 5 ms, and not 30 s.

**Cause.** The rest was kept only in memory.

**Fix.** It is saved in the data folder with both clocks, and the one that shows less time counts. A file that can't be read, or an overrun that the last agent could not report, begins a rest.

**Cost.** One synced write for each rest, off the agent's main thread.

**Test.** `HoldGovernorTest.ARestAndItsGrowthOutlastARestart`.

# An agent's restart erased its overruns from `status`

State: fixed

**Found by** reading. `status` added up counters that run from each agent's start, so a restart made holds of over 5 ms vanish from it. The alert goes by the agent's own metric, and was not affected.

**Fix.** Each collector keeps on disk the count of every run of an agent that had any, for a day after it last heard of it. A reader takes each run's highest count from all collectors, and adds the runs.
Our first fix carried the sum over in memory, which was lost if the collector restarted too, or the agent moved to another.

**Tests.** `Agents.OverrunsOutliveARestartOfTheAgentAndItsCollector`, `OverrunLog.KeepsARunForADayAfterItWasLastHeard`.

**Cost.** One small file, `overruns`, saved within 0.3 s of a change. Restarting an agent clears that line from `status` only after a day.

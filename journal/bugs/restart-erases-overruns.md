# An agent's restart erased its overruns from `status`

State: partly fixed

**Found by** reading. `status` added up counters that run from each agent's start, so a restart made holds of over 5 ms vanish from it.

**Fix.** The collector carries the count over when an agent's boot number changes. It is kept in memory, so it is still lost if that collector restarts too, or the agent reports to another. The alert goes by the agent's own metric, and was not affected.

**Tests.** `AgentTable.AnAgentsRestartErasesNoOverrun`. `KnownIssueOfAgents.OverrunsOutliveARestartOfTheAgentAndItsCollector` shows what is open. Mending it needs the count in a stored format, which was not tried.

**Cost.** Restarting an agent no longer clears that line from `status`.

# The map could name a dead agent's host as watched for an hour

State: fixed

**Found by** an independent check (a model) of a test whose wait had been raised from a minute to an hour. It was shown on the mapper alone, not on real processes.

**The test.** Its first form was out of date: since it was written, an agent counts as there for 5 minutes after its last summary, so that a restart changes nothing. But an hour allowed far too much. It now checks both sides of the 5 minutes.

**Cause.** Nothing asked for a new version when those 5 minutes ran out, and a map that is over 4 hours old is otherwise drawn once an hour. So `watched_hosts` kept the host, and one-way senders stayed unlisted, left to an agent that had gone. Rules made then would cut a new sender.

**Fix.** Each round looks for agents that have come or gone, and draws again their hosts, their services and those services' unconfirmed senders.

**Tests.** `Sections.SendersThatWereLeftToAnAgentAreListedAsSoonAsItCountsAsGone` and `Clients.HostsAreListedAsWatchedWhileTheirAgentsRecordRequests`.

**Cost.** A version for each agent that goes, at most one in 15 s. A round with such a change passes once over the shard's flows; not measured.

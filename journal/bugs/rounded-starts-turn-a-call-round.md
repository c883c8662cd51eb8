# Rounded starts made an outside server a client

State: fixed

**Found by** an independent tester (a model), with fprobe's NetFlow v5.

**How it showed.** Between 1.5 and 7% of a host's calls to an unlisted server on its own network were stored the other way round, and the server became a confirmed client.

**Cause.** Where nothing else tells, the direction that starts first is the client's. Each message turns its whole milliseconds of uptime into a date with its own error, so the server's direction could start 0.3 ms first. Any lead was believed.

**Fix.** A lead counts only if it is at least one step of the exporter's stamps. Otherwise known servers decide, as they did for no lead.

**Test.** `Orienter.BelievesNoLeadThatRoundingCouldGive`.

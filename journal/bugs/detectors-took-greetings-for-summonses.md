# A running detector took a database's greetings for summonses

State: fixed

**Found by** reading the code.

**How it showed.** On a running cluster, the bank's `cms -> crm-db` had the lead `SERVER_LEADS`. PHP opens a connection for each request there, and the database speaks first.

**Cause.** [That had been mended](../connections-that-lead-back.md) by looking the connection up in the span's flows. But a detector decodes no flows, and only counts them. The fix was measured with `ripplemesh replay` and tested with whole batches, which both have them.

**Fix.** A greeting is known by the client's first message, which the agent marks as an opening.

**Test.** `Turns.AGreetingOnANewConnectionIsNoSummons`, whose batch now has no flows.

# A local port that was used again passed for an open connection

State: fixed

**Found by** a developer (a model), who looked into why `Softflowd.ItsRecordsAreEnoughForATrueMap` took from 80 s to over its limit of 300 s.

**How it showed.** Calls within a host lasted about 1 ms, yet 10 of 22 complete spans had 9 to 77 of them as open. Such a span and the next can prove nothing on a host with two services. The test then proved 1 or 2 calls of 3.

**Cause.** Between equal addresses softflowd keeps each direction as a flow of its own. The client's reset ended its flow after 1 s, but the server's stayed for `maxlife`, 5 s. A connection from the same port in that time was merged into it, and we took the long record for one connection.

**Fix.** A server's record that starts within a client's record with a reset ends where that does. The later connection has its own client's record.

**Wrong guess.** That the day's changes to exports or to races caused it. Some failures were those of [the agent's own connection](exported-calls-without-a-known-client.md), but builds without that change failed too.

**Test.** `Assembly.ALocalServersRecordEndsAtItsClientsReset`.

**Cost.** An entry in a tree for each local connection that its client resets, for about `delay_seconds`. Where both directions are merged, as after a close by FIN, the records still can't be told from one long connection.

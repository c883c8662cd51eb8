# With flow records, a server's late close passed for its answer

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** A server answered, wrote an entry to an audit service, and only then closed the connection. Its client had long gone. With softflowd's records, the map said that it depends on the audit service.

**Cause.** A connection's end stands for its answer, and a hold on the audit's reply does move the server's FIN. No flow record can tell that from a true wait.

**Fix.** The server's agent sees both. It lists each connection that a server closed a millisecond or more after its client, or else after its own last message. No hold is shorter, and nothing is bet on such a connection.
Our first form left out the whole span, which a busy server's one slow close in each would have made all spans.

**What the first fix missed,** by an independent tester of it (a model). Under TLS, the server's late goodbye draws a reset, which ends the connection before any FIN. A late goodbye now counts as a late close, as in `LateCloseTest.SoIsALateGoodbyeOfTls`.

**Cost.** A server that always closes late gets no `depends` from flow records. An agent of 0.4.0 lists nothing.

**Test.** `LateCloseTest.IsReportedUnlessTheServerClosesAtOnceAfterItsAnswerOrItsClient`.

**Since then,** flow records [prove no `depends`](flows-give-an-unawaited-call-a-dependency.md), so this fix and its test are deleted.

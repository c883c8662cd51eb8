# During an upgrade, `health` counted no connection that timed out

State: fixed

**Found by** an independent tester of the fixes (a model).

**How it showed.** With new servers, an agent of 0.4.0 and a callee that drops every SYN, the edge had no requests and no refusals, for a true five a second.

**Cause,** by reading. That agent leaves such a flow refused and still open, and writes no later `failure`. `HasFailed` takes it for one that is still opening, whichever release wrote it.

**Fix.** Counting those flows would not do, since that agent records nothing of a SYN that never leaves. A batch now shows whether such an agent wrote it, by lacking [the marks of requests](health-counts-the-handshake.md). An edge's refusals are unknown for each period that has such a batch from one of its hosts, and a note says why.

**Cost.** Connections that were reset are unknown then too, though the notes still say that some are failing. The day's refusals stay unknown until those periods have left the day.

**Test.** `HealthBookTest.RefusalsAreUnknownWhileAnAgentMissesTimeouts`.

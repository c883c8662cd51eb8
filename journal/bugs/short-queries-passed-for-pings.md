# Short queries passed for HTTP/2's pings

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** Each request made four Redis queries in a row. Three had 30 bytes and a reply of 17. The gain's interval ended at 1.06, for a true 4.

**Cause.** Those are the lengths of gRPC's ping and its answer, which the agent leaves out of its records.

**Fix.** Such a ping comes with a window update, which only data can draw. Two such exchanges in a row therefore show that the connection has no pings, for good.

**What failed.** At first the client's second message was enough. An independent tester of the fix (a model) showed that a real gRPC call can have that length, and follows a ping's answer. Its connection's rate then tripled.
`QueryTest.AGrpcCallAsLongAsAPingLeavesThePingsUnrecorded` has that case.

**What is left.** A lone query of those lengths, between longer ones, is packet for packet what a Go client sends to a server that never pings. No payload is read, so no rule can part them.
Counting both as requests would double gRPC's rates, and let 4% of its requests be held.

**Cost.** Three bits for each flow, and a few comparisons for each payload.

**The last fix.** No count can be exact, so [each rate is a range](../message-labels.md). What passes for a ping is counted in its upper end, and in that of a gain.

**Test.** `QueryTest.ARowOfThemAsLongAsPingsIsRecorded` and `LabelsTest.AQueryAsLongAsAPingIsWithinTheCounts`.

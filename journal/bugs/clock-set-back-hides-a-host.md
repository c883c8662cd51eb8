# A host whose clock is set back is not analysed until it passes its last span

State: open

**Found** by reading. In the test a host's clock goes back by 2 minutes, and none of its next 20 spans is analysed. Later ones are.

**Cause.** A span is named by its host's time of day. The detector, the leader and the mapper each take only a span later than the host's last, which is how no report counts twice.
The repeated spans are stored, and `flows query` has them. But a client that calls only then is not listed. Holds on the host stop within 12 s, and `status` names it.

**Why it is open.** A host's position would need the agent's boot as well as the span, in all three and in the stored head. That was not tried.

**Test.** `KnownIssue.AHostWhoseClockIsSetBackIsStillAnalysed`.

# A span that was sealed whole had one connection too many

State: fixed

**Found by** `Faults.EveryPromiseHoldsInAShortSeededRun`, in one full test run of three.

**How it showed.** After 21 faults, one of 35 complete spans had one more connection than the wire. The run's history showed the same connection in the span before, with its SYN sent three times during a cut.

**Cause.** [The fix for slow handshakes](slow-handshake-stored-as-refused.md) wrote a second connection record when a client gave up after the first was sealed. We had listed that as a cost, but it is a wrong answer: `flows query` printed one connection twice. It takes a client that times out across a seal, so the test rarely met it.

**Fix.** Giving up is a record of its own kind, `failure`, and so is an attempt whose SYN never left. A `connection` is again one SYN on the wire. The checker compares every record but those with the wire, as strictly as in 0.4.0, which had none of them.

**What failed.** The tag has a free value for a fourth kind, but 0.4.0 refuses a batch that has it, which would stop a cluster in the middle of its upgrade. So a failure takes a pair of bits that no release wrote and all skip.

**Cost.** `flows query` has one more kind of line.

**Test.** `ConnectingTest.AConnectionThatFailsInALaterSpanIsOneConnection`.

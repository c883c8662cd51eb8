# A host whose clock was set back was not read until it passed its last span

State: fixed

**Found** by reading. In the test a host's clock goes back by 2 minutes, and none of its next 24 spans was read, so a client that called only then was not listed.
An independent tester of the history (a model) showed it on real agents, and also with a clock that ran ahead and was put right, which leaves two complete pieces in a span.

**Cause.** A span is named by its host's time of day. The detector, the leader and the mapper each take only a span later than the host's last, which is how no report counts twice.

**Fix.** The repeated spans are [records behind the cursor](records-behind-the-cursor.md), and are read for who called.

**Test.** `Detecting.AHostWhoseClockIsSetBackStillTellsWhoCalled`.

**Cost.** They are not tested, since evidence is keyed by span and would count twice. So holds on the host pause until its clock passes its last span, and `status` names it.
See also [a gap in this fix](presumed-read.md), and [when most clocks go back](positions-in-the-future.md).

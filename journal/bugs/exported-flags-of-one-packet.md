# Completed calls were stored as refused when an exporter gave only the first packet's flags
State: fixed

**Found by** an independent tester of the inputs (a model), in a real MikroTik capture: the client's record has SYN alone with 58 packets, and the answer SYN-ACK with 79,724 bytes.

**How it showed.** 354 of 354 completed calls were stored as refused, in complete spans, and the default perimeter cut the client off.

**Cause.** We took a record's flags for the union of its packets' flags, as the standard has it. SYN without ACK then means a handshake that never finished.

**Fix.** A domain must show that it merges flags, by one record of several packets with SYN and also PSH, FIN or RST. (Our first version let a single packet show it, so one SYN-FIN from a scanner would have brought the bug back.) Until then the counts decide (`BulkOf`, `CompleteFlags`).
A repeated SYN has one even length of at most 120 bytes, comes at most 12 times, and at most 3 times within 400 ms (copies on a host's interfaces). Anything else is a connection.
A bare SYN-ACK with no counts is doubted, as `flags unclear`. With the same input 0 of 331 calls are refused, and the three answered connections of the capture decode as established.

**Wrong turns.** A bound on the mean packet size alone fails: a client that downloads sends 52-byte ACKs, smaller than its SYN. Our first version printed the inferred flags from `flows decode`,
which changed 15 records in four real captures into something that their exporters never sent. It prints the flags as sent, and `"established":true`.

**Still open.** A blocked client that drops TCP options from its later SYNs passes for connected on such an exporter. A call of 400 ms or more whose few small packets happen to average an even whole number passes for refused, unless the server's direction shows it.
Each has the counts and flags of the other kind. `KnownIssue.CountsMisjudgeSomeRecordsWithTheFlagsOfOnePacket` shows both.

**Test.** `Decoding.CountsTellACallFromARefusalUntilFlagsAreSeenToBeMerged`, `FlowLines.AnEstablishedConnectionIsNoRefusalWhateverItsFlags`.

**Cost.** Two more fields are read, until the domain has shown that it merges flags, and always with NetFlow v5.

**Since [asking or doubting](../ask-or-doubt.md).** Counts that fit both have the doubt `HANDSHAKE` (`Decoding.CountsThatFitBothACallAndARefusalLeaveItUnclear`).

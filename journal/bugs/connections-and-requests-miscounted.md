# Connections and requests were miscounted

State: fixed

**Found by** earlier runs of the lab and of the real stack, and not traced then.

**How it showed.** On a saturated machine the collectors held 112 more records than the 2,680,326 connections that were opened. A database behind a pooler showed 110 requests a second for 94. Up to 13 quick requests on a new connection count as one.

**One cause, from reading.** A SYN that meets the remains of an old connection at the server gets an ACK. The client resets that, and sends the same SYN again. The reset ended the record as refused. The repeat then made a second record if the kernel's table had lost
the flow, and otherwise none, so a completed call stayed refused. Now a reset doesn't close a record whose handshake is unfinished. `RecorderTest.ASynThatIsRepeatedAfterAResetIsOneCompletedConnection` shows it. That run's records are gone, so we can't show that this made the 112.

**Still open.** Quick requests on a new connection look just like a TLS handshake or a login, and no payload is read (`KnownIssue.QuickRequestsOnANewConnectionCountAsOne`). The pooler's figure was not traced. Both affect only rates.

**Since [asking or doubting](../ask-or-doubt.md).** Quick requests of one length each count (`Assumed.QuickRequestsOfOneLengthOnANewConnectionAreNoHandshake`). Those of different lengths are a handshake's packets, as docs/seen-calls.md states.

**The last fix.** No count can be exact, so [each rate is a range](../message-labels.md). A new connection's quick turns are one request in its lower end, and all count in its upper end. That end also bounds the round trips, which a slowdown's ceiling needs.

**Test.** `Assumed.QuickRequestsOfDifferentLengthsOnANewConnectionAreBetweenOneAndAll` and `LabelsTest.ALoginAndAGoodbyeOnlyRaiseTheUpperCount`.

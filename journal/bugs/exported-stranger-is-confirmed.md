# One dropped segment made a stranger a confirmed client
State: fixed, but for exporters that never show a server's direction

**Found by** an independent tester of the exports (a model).

**How it showed.** A stranger sent one segment with PSH and ACK, which the firewall dropped. softflowd exported it, and the next rules admitted the stranger.

**Cause.** The client's own flags passed for proof of a connection, and anyone can send any flags.

**Fix.** A channel is confirmed only if its server sent more than a reset, in that span or one beside it. Otherwise it has the doubt `HANDSHAKE`. An agent, tried with six kinds of forged segments, listed none of their senders.

**What failed.** Unanswered connections were first only counted, since a flow can't carry a doubt. That threw away the ports and times of every call whose answer takes another route. They are now stored, and a mark in the piece gives their channel the doubt.

**Still open.** If a host's exporters have never sent any server's direction, a client's record with SYN and ACK, of more than one packet, confirms it. A forged one is the same as a true one, so doubting it would leave such hosts with no confirmed client and no test. `KnownIssue.AnExporterThatNeverShowsAnAnswerConfirmsAForgedHandshake` shows it.

**Cost.** Calls whose answers no exporter sees are in doubt, and are not tested. So are old connections behind an exporter of one direction.

**Tests.** answers_test.cc, `Resolve.AConnectionThatNoServerAnsweredIsInDoubt`.

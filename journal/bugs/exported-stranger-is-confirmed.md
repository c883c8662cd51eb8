# One dropped segment made a stranger a confirmed client
State: fixed

**Found by** an independent tester of the exports (a model).

**How it showed.** A stranger sent one segment with PSH and ACK, which the firewall dropped. softflowd exported it, and the next rules admitted the stranger.

**Cause.** The client's own flags passed for proof of a connection, and anyone can send any flags.

**Fix.** A channel is confirmed only if its server sent more than a reset, in that span or one beside it. Otherwise it has the doubt `HANDSHAKE`. An agent, tried with six kinds of forged segments, listed none of their senders.

**What failed.** Unanswered connections were first only counted, since a flow can't carry a doubt. That threw away the ports and times of every call whose answer takes another route. They are now stored, and a mark in the piece gives their channel the doubt.

**Exporters of one direction** were first left out, since doubting their calls seemed to end all tests there, and so a forged handshake confirmed its sender. But being tested and being confirmed are two things. Their channels now get a second kind of mark, with which the flows stay in the experiments and the client is in doubt. `Assembly.AnExporterThatNeverShowsAnAnswerConfirmsNobodyButItsCallsAreTested` was an expected failure.

**Cost.** Calls whose answers no exporter sees are in doubt. They are not tested either, if the exporter shows other answers.

**Tests.** answers_test.cc, `Resolve.AConnectionThatNoServerAnsweredIsInDoubt`.

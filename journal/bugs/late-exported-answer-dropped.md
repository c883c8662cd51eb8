# After a collector's restart, an answered call was only in doubt
State: fixed

**Found by** an independent tester of the exports (a model). No release had it.

**How it showed.** A job called just before its collector restarted, and both directions were exported after that. The job had the doubt `HANDSHAKE`, so a rule that it broke passed.

**Cause.** A server's record was ignored if its span was not open, because "the client's record tells of it". That stopped being true when [only the answer](exported-stranger-is-confirmed.md) came to confirm a client. Two more places made the same assumption: late acknowledgements, and answers from a host's unlisted address.

**Fix.** Both directions of a late record go into the further piece, which looks at its neighbours as an ordinary one does. An answer from an unlisted address counts as an answer, and still makes no span untimed. A further piece that turns out empty is not stored.

**Cost.** If a restart or the seal of a further piece falls between a connection's two records, the server's is stored as an open connection beside the client's. That confirms the client, but `flows query --all` prints a line for each. Bare acknowledgements confirm nobody across that line.

**Tests.** `LateAnswers.ConfirmTheirClientsAndNoOthers`, `ConfirmAClientThatIsStoredAlready` and `Assembly.AnAnswerFromAnUnlistedAddressConfirmsItsClient`. We saw each fail before the fix.

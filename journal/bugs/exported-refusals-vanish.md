# Refused connections vanished from spans whose starts can't be timed
State: fixed

**Found by** an independent tester of the exports (a model).

**How it showed.** With NetFlow v9, over 1,500 refusals were neither stored nor counted, in spans that passed for complete. One resent SYN did the same to a span of IPFIX.

**Cause.** An untimed piece keeps no starts, and its seal cleared the refusals with them, though no test reads a refusal. A server's direction that began over 0.5 s after its client's passed for a connection with no start, which made the span untimed. Parts with only acknowledgements were also dropped without a count.

**Fix.** Refusals are always stored. A server's direction belongs to the client's record that it starts in, across a span's end too. A part without data waits in the log like any other, and the seal finds it to be of a stored connection, or of an idle one if both ends sent, or else counts it.

**What failed.** The refusals were first sorted after the connections, with the same sorter. The writer keeps pointers into that until it closes, so refusals overwrote connections. An existing test caught it.

**Cost.** 48 bytes of log for each part without data.

**Tests.** `Accounting.Balances`, `Assembly.AnAnswerToASynThatWasSentAgainBelongsToItsConnection`, `AcknowledgementsAloneAreStoredIfBothEndsSendThemAndOtherwiseCounted`.

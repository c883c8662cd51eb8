# A silent exporter's last records are missing from queries for 5 minutes

State: fixed

**Found by** an independent tester (a model). 0.3.1 also left them out, for the 2 minutes that it was watched.

**How it showed.** An exporter with `delay_seconds: 10` stopped. 293 s later, `flows query` still lacked the records of its last 15 s or so, exited with 0, and gave no note of them. At 326 s it had them all.

**Cause.** A span waits for a message from after its delay, which would show that it is complete, until the exporter counts as silent. A query doesn't know of spans that wait.

**Test.** `Keeping.ASilentExportersLastRecordsAreStoredUnsealedAndTheirSpanCanStillBeComplete`.

**Fix.** 5 s after a span is due, a copy of its records is stored in a piece with no seal. Queries already merge an exporter's pieces, and detectors already wait for a seal, so no reader changed.
Sealing early as incomplete would have cost every quiet exporter its tests and removals, and a note in the query would have left the records out. A span that waits only for a stream without flows gets no copy, or a busy router whose options come once a minute would be stored twice.

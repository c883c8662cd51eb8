# Exported records wait in memory, and were counted before they were stored
State: fixed, but for a limit

**Found by** the review that listed the known bugs (a model), from the guide and the code.

**How it showed.** Any stop of a collector lost the last `delay_seconds` of records, 90 s by default. `ripplemap_export_spans_total` counted a span when it was sealed, though its batches might wait in the outbox or be dropped there, and `/healthz` said nothing of them.

**Fix.** A span is counted once each of its batches is stored. Batches that can't be stored are the node's problem. A clean stop seals what waits as incomplete, and waits up to 3 s for it to be stored. So does a host that loses its exporter in the catalog.

Once a second, what each open span has gained goes into a file for that span. A start after a crash stores those records in incomplete pieces. A file goes once its span is sealed and stored.
We didn't log raw messages: they are larger, and a template or catalog that has changed since would turn them into calls that never were.

At first the file lacked the mark that a seal gives a span whose starts can't be timed. After a crash, connections that another piece only counted were stored as starts, and `flows query --all` gave 29 of 60 twice. An independent retester (a model) found that. The file now has the mark as a seal would give it at that moment.

The same retester found that a clean stop left out flows that waited for a known client. If its peers were down, it also lost the last second's records and late ones, which were in no file. A stop now decides those flows and logs all that it seals, and each late piece is logged as it is sealed.

**Since 0.3.1** the log is where records wait, and no longer a copy: [exports wait on disk](../exports-wait-on-disk.md). It is written and synced ten times a second, and holds late records too. The last catalog is saved, so records need not wait for one.
On real processes, a kill 0.35 s after the last datagram lost none of 1,200 connections, and one while no controller ran lost none of 1,600. A power cut was not tried.

**Since 0.4.0** a peer has [a copy of the log](exports-lost-uncounted.md). We had also said that no fix could save the flows that wait for a catalog or for a known client, but the proof below never covered them. The file `undecided.v1` now keeps them through a crash
(`Keeping.FlowsThatWaitForAKnownClientOutlastACrash`, `RecordsThatGetNoCatalogWaitForTheNextRun`). That file has no copy, and no attempt was made to give it one, so a lost disk still takes them. Its peers count them. `Keeping.KnownIssueAFlowThatWaitsForAKnownClientIsInTheCopy` shows that. A peer could hand the file back to a collector that returns.

**Since 0.5.0** there is no log: [flows are stored twice before they are judged](../exports-are-stored-first.md), so those with no known client outlast a lost disk too (`Keeping.FlowsThatWaitForAKnownClientOutlastTheirCollectorAndItsDisk`).

**What is left.** A crash loses the last round's records, about 0.1 s, and counts them.
No log can close that window. An exporter gets no acknowledgement and sends nothing twice, so what reaches a collector as it dies, or while it is down, is gone. An export to two collectors avoids it.
`KnownIssue.ACrashLosesTheRecordsOfItsLastRound` shows it.

**Tests.** `Outbox.CountsASpanOnlyOnceAllOfItIsStored`, `Assembly.WhatWaitsAtTheCloseIsStoredAsIncomplete`, `RecordsThatWaitedAtACrashAreStoredAsIncomplete`, `Keeping.*`, `Exporting.*`.

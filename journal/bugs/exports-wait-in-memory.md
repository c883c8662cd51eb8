# Exported records wait in memory, and were counted before they were stored
State: partly fixed

**Found by** the review that listed the known bugs (a model), from the guide and the code.

**How it showed.** Any stop of a collector lost the last `delay_seconds` of records, 90 s by default. `ripplemap_export_spans_total` counted a span when it was sealed, though its batches might wait in the outbox or be dropped there, and `/healthz` said nothing of them.

**Fix.** A span is counted once each of its batches is stored. Batches that can't be stored are the node's problem. A clean stop seals what waits as incomplete, and waits up to 3 s for it to be stored. So does a host that loses its exporter in the catalog.

**Still open.** A crash loses what waits. Those records were never acknowledged or shown, and their spans are never complete. We didn't add a log of raw messages: one machine's log would not survive that machine's loss, and an export to two collectors does.
`KnownIssue.ACrashLosesTheRecordsThatWait` shows it.

**Tests.** `Outbox.CountsASpanOnlyOnceAllOfItIsStored`, `Assembly.WhatWaitsAtTheCloseIsStoredAsIncomplete`.

**Cost.** One more checksum of each batch, and up to 3 s at a stop. With two collectors, the incomplete pieces of the one that stops come before the other's complete ones, so a detector may pass over those spans.

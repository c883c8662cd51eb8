# Queries printed unanswered exported connections with no doubt

State: fixed

**Found by** an independent tester of the records (a model), and the third way by reading.

**How it showed.** With only the clients' direction exported, `flows query --service` printed no `HANDSHAKE`. Nor did any query for a span's second piece.

**Cause.** The doubt is a mark beside the flows, and three steps parted them. A collector that sifts a batch kept only its flows. A query took a second piece's mark for a repeat. And a channel that went on in the next batch left its mark behind.

**Fix.** Each of the three keeps the mark with its flows. Batches that are already stored keep the third fault.

**Cost.** At most one more record in a batch.

**Tests.** `Collected.SiftedFlowsKeepTheirDoubt`, `ExportedRecords.NewFlowsKeepTheirDoubt` and `PieceWriter.EachBatchOfAnUnansweredChannelHasItsMark`. Each failed before the fix.

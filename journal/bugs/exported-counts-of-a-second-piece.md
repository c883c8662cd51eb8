# A query left out the counted exports of a span's second piece

State: fixed

**Found by** an independent tester of the records (a model).

**How it showed.** An exporter stamps in whole seconds, so its connections are stored as counts. Of 200 in one span, half came before a clean restart of the collector. `flows query --all` showed 100.

**Cause.** Any later piece with a count for the same channel was taken for another collector's copy.

**Fix.** The top bits of a piece's boot now name its collector's log, and the next are kept when the same records are sealed again. One collector's counts add up, and the collector with the most decides. Earlier releases' pieces pass for different collectors', so their greatest count is given.

That made a connection count twice if it had records in two pieces of a span, as a pool may at a restart or with late records. The cause of both was that a count named no connection.
It now has each one's port and start, and queries pair them off as they do listed flows. The boots decide only for counts that were stored before, or that have over 500,000 connections.

**Cost.** 4 bytes for each counted connection in each span. A copy's boot has only 24 random bits.

**Tests.** `ExportedRecords.OneCollectorsCountsAddUpAndCopiesDoNot` and `Assembly.ItsBootTellsAPiecesFurtherRecordsFromACopy` failed before the first fix. `ExportedRecords.AConnectionThatIsOpenInTwoPiecesOfASpanCountsOnce` was the expected failure. See also `APortThatIsUsedAgainCountsAgain` and `Assembly.AStoredCountTellsItsConnectionsApart`.

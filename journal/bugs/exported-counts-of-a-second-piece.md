# A query left out the counted exports of a span's second piece

State: partly fixed

**Found by** an independent tester of the records (a model).

**How it showed.** An exporter stamps in whole seconds, so its connections are stored as counts. Of 200 in one span, half came before a clean restart of the collector. `flows query --all` showed 100.

**Cause.** Any later piece with a count for the same channel was taken for another collector's copy.

**Fix.** The top bits of a piece's boot now name its collector's log, and the next are kept when the same records are sealed again. One collector's counts add up, and the collector with the most decides. Earlier releases' pieces pass for different collectors', so their greatest count is given.

**Still open.** A count names no connection. One that has records in two pieces of a span, as a pool may at a restart or with late records, counts twice in that span. Mending that needs each counted connection's port in the batch, which was not tried.

**Cost.** A copy's boot has only 24 random bits. The format is unchanged.

**Tests.** `ExportedRecords.OneCollectorsCountsAddUpAndCopiesDoNot` and `Assembly.ItsBootTellsAPiecesFurtherRecordsFromACopy` failed before the fix. `KnownIssueAConnectionThatIsOpenInTwoPiecesOfASpanCountsOnce` shows what is left.

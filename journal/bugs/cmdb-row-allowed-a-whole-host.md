# A CMDB's row for one port allowed holds on its whole host

State: fixed

**Found by** an independent tester (a model).

**How it showed.** The row `cache,prod1,6379,allow` had its port under "Listening on". A database on that host, which had no row, was held within a minute.

**Cause.** A column with an unknown title was taken for a label, and so for something that chooses nothing. But it may be the very column that narrows the row.

**Fix.** A row that allows holds on all programs of a host may have no name and no filled column that we don't know. The command `*` says that all are meant.
More titles for ports, or a look at whether the cell is a number, would have left "Process" and every other language. Rows that only watch or exempt are not checked, since too wide is safe for them.

**Cost.** `Server,Team,Holds` is refused until it has that command, or its team is in the column `labels`.

**Test.** `CmdbExport.ARowAllowsHoldsOnAWholeHostOnlyIfItSaysNothingElse`.

# A connection that one collector counts and another lists is given twice

State: fixed

**Found by** an independent tester of the fixes to stored data (a model). 0.4.0 has it too.

**How it showed.** An exporter that stamps in whole seconds sent to two collectors, and one restarted. `flows query --all` gave a span's count of 50, and 48 of those connections again.

**Cause,** by reading. A starting collector has not yet judged the exporter's clock, so it lists what its peer counts. Queries compare lists only with lists, and counts with counts.

**Fix.** A count now [tells its connections apart](exported-counts-of-a-second-piece.md). A query reads all of a span's pieces first, and takes what any of them lists out of the counts.
Dropping the listed ones would be simpler, but they say more, and are all that a query without `--all` shows.

**Test.** `ExportedRecords.AFlowThatAnotherCollectorOnlyCountedIsListedAndNotCounted`, which was the expected failure.

# Two exported connections from one port were stored as one
State: fixed

**Found by** an independent tester of the exports (a model).

**How it showed.** Of 10,000 connections from random ports, about 160 were missing from complete spans, and no counter had them.

**Cause.** Any two starts with the same ends within 0.5 s passed for one connection. That allows for two exporters' clocks, but it was applied to one exporter's records too. `flows query` made the same mistake between pieces. Refusals, and the counts of untimed spans, were merged by their ends over a whole span.

**Fix.** Each start says which of its host's exporters sent it. One exporter's records are merged only if they overlap, and different exporters' are paired off. A query pairs off records between pieces, and never within one. Refusals and untimed starts go through the same sorter.

**Wrong guesses.** Overlap alone would store each short connection twice where two exporters' clocks differ. The seeded test then showed that late pieces of NetFlow v9 still lost 8%, since they kept no starts to count.

**Cost.** One more copy of each start at a seal, and 20 more bytes of log for each untimed one.

**Tests.** `Assembly.APortUsedAgainAfterItsConnectionHasEndedIsANewConnection`, `Accounting.Balances`, `ExportedRecords.*`.

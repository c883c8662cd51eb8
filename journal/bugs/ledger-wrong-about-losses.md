# `flows query` was wrong about what is lost, both ways

State: partly fixed

**Found by** an independent tester of the core (a model), and by reading.

| case | answer | cause |
| --- | --- | --- |
| A collector is away for a minute, and later the other two lose their disks | Exit 0 with 0 of 1,928 records | It learned counts only for minutes of which it had a log |
| The retention is raised | "records are missing", for records that had expired | The ledger vouched for the present retention |
| One collector's clock is 5 minutes slow | The same | It vouched by its own clock, while records expire by two |
| A loss in the last 2 minutes of the retention | Exit 0 | A margin hid the differences in when collectors delete |

**Fix.** The ledger no longer works out what should have expired. It records the span before which the site has let records go, which only rises, and is raised before anything is deleted. Readers take the highest. That needs no margin.
Collectors exchange whole ledgers before they count as caught up, and every minute.

**Still open.** Both need the loss of both copies. The ledger counts batches, so a late batch for the same span can make up for a lost one. And it counts every 2 s, so a loss sooner than that shows only if the agent lives to tell.
For a batch that is over 15 s late, a collector with no log of that minute learns the count only from the exchange, so the gap is up to a minute. Our first test used such a batch, and still missed the loss after a wait of 5 s.
A digest of the counted set doesn't help, as it can't show that a larger set contains it. Counts for each host would be 26 million entries a day at 1,500 hosts, in a file that is written whole. That needs a ledger kept as a log, which we did not build.

**Tests.** `Restoring.ACollectorLearnsTheCountsOfMinutesThatItMissed`, `ALongerRetentionTakesNothingThatExpiredForLost`, `ALossShowsUntilTheRecordsExpire`. `KnownIssue.ALateBatchDoesNotHideALostOne` and `ALossRightAfterTheAcknowledgementIsNoticed` show what is open.

**Cost.** The ledger file has one more field, and older ones open unchanged. A collector that is catching up fetches its peers' 17,280 counts three times a second.

# `flows query` was wrong about what is lost, both ways

State: an assumption, since nothing that survives could know

**Found by** an independent tester of the core (a model), and by reading.

| case | answer | cause |
| --- | --- | --- |
| A collector is away for a minute, and later the other two lose their disks | Exit 0 with 0 of 1,928 records | It learned counts only for minutes of which it had a log |
| The retention is raised | "records are missing", for records that had expired | The ledger vouched for the present retention |
| One collector's clock is 5 minutes slow | The same | It vouched by its own clock, while records expire by two |
| A loss in the last 2 minutes of the retention | Exit 0 | A margin hid the differences in when collectors delete |

**Fix.** The ledger no longer works out what should have expired. It records the span before which the site has let records go, which only rises, and is raised before anything is deleted. Readers take the highest. That needs no margin.
Collectors exchange whole ledgers before they count as caught up, and every minute.

A tester of the history (a model) then put all clocks 30 days ahead for 45 s. That span stayed in the future, so queries said that new records had expired, and nothing was counted.
A span that is still to come is now dropped, and not taken from a peer (`Restoring.TheLedgerCountsAgainOnceClocksThatWereAheadArePutRight`).

**What counts can't show.** A late batch for the same span makes up for a lost one, and a loss within 2 s of the acknowledgement was never counted. A digest of the counted set doesn't help, as it can't show that
a larger set contains it. Naming every batch would mend only the first. So collectors now notice the event itself. Each remembers whose disks the site relies on, and whether its own began empty and has never caught up.
Two such disks on different machines wait for each other, so the first to finish sees the other, and notes in the ledger that all earlier spans are in doubt.

**Disks that go back in time** don't know it, but their peers can. On real processes, two were put back to copies from half a minute before, and a query exited with 0 and none of 74 records.
Each disk now has a generation, which rises every 2 s while it is caught up and the site stores batches. At first it rose only with the disk's own batches, and the same case still failed: one of the two was idle until the third went down. Peers remember the highest. A disk that shows a lower one counts as an empty one does, until it has caught up.
Whoever looks works that out from what all remember, since the disk's own word could come too late.

**Agents are witnesses too.** Each tells its collector which of its spans were acknowledged, but both kept that in memory alone, and a power cut ends both. On real processes, with the third collector down, two disks put back and the agent restarted, a query exited with 0 and no records.
The agent now keeps its latest run of spans in the file `receipt-CLUSTER`, and the ledger saves the agents' word as counts. The same query then failed and named the lost time, also after every collector had restarted. With one disk put back it answered.
The file costs one small write in each span. It is not synced, so after a power cut it may vouch for half a minute less.

**Still open.** If no collector with a good disk has heard of the later generation, and no agent returns with its file, as with exported records or a pod's agent, nothing is left that differs from a history without the batches. That is so if all disks are lost or put back, or the third was down from the time of the copies on.
Copies from the last 3 s before a crash, and two damaged copies of one batch, show only in the counts.

**Tests.** `Restoring.ACollectorLearnsTheCountsOfMinutesThatItMissed`, `ALongerRetentionTakesNothingThatExpiredForLost`, `ALossShowsUntilTheRecordsExpire`, `ALateBatchDoesNotHideALostOne`,
`ALossRightAfterTheAcknowledgementIsNoticed`, `TwoEmptyDisksAreNoLossIfOneWasWrittenOffFirst`. `ALateBatchDoesNotHideOneThatTwoOldDisksLack`, `OneOldDiskInAPowerCutIsNoLoss`. `SpanLedger.AnAgentsWordOutlastsItsNextRunAndARestart`, `Spooling.ARestartedAgentTellsThemWhatTheyHadAcknowledged`.
`KnownIssue.TwoOldDisksAreNoticedThoughNoGoodDiskHeardOfTheirBatches` shows what is open.

**Cost.** Each collector syncs `sharers` up to three times a second. After two disks are lost or put back at once, every query of the time before needs `--partial`, even if they shared nothing of it. The ledger file has two more fields, and older ones open unchanged. A collector that is catching up fetches its peers' 17,280 counts three times a second.

docs/promises.md now states what is left as an assumption.

# Records that came after their span's turn never reached the map

State: fixed

**Found by** an independent tester of flow exports (a model). The first way was a regression against 0.3.0.

**How it showed.** An exporter sent to two collectors, and one restarted. The next rules cut 13 of 19 clients. A late record was stored, and `flows query` had it, but its client was cut too.

**Cause.** A detector read each span once, and took a span's first incomplete piece for its last word. A collector that stops seals its open spans at once, so the cursor jumped past them before the other collector's
complete pieces came. Two more losses were in the collector: after a restart it dropped on-time records from before its first span, and all that came before it had a catalog.

**Fix.** Nothing is assumed about the order of pieces. Collectors remember when each minute's log last grew. Twice a minute a detector lists the changed minutes again, and reads the spans that have more batches than it has read (`Rereader`).
The sightings go out as late reports, which move no position and count nothing. A host's new detector looks into the last 15 minutes' changes. The collector stores a late record in its own span, and keeps flows until it has a catalog.

**A gap in the fix.** An independent tester of it (a model) restarted the agent of a host that had an exporter too, and the rules cut 15 of 70 clients. The agent's two incomplete pieces were read in their turn. The exporter's complete
ones had no more batches, so they were no news. A detector now counts each source's batches apart, and reads both sources unless the agent's piece is complete.
We first only followed the switch to a complete piece, and 8 clients were still cut: the exporter's piece of the span in which the agent starts was incomplete too.
Tests: `Detecting.AnExportersPieceIsReadAfterAnAgentsIncompleteOneOfTheSameSize`, `BothSourcesAreReadWhereNeitherIsComplete`.
That brought an exporter's [dropped datagrams](exported-datagrams-of-strangers.md) into those spans.

**Rejected.** Waiting longer for a second piece: nothing tells how long, and it would delay every exporter whose spans are all incomplete. Copying a late record into a current span: queries would give it a false time.

**Tests.** `Detecting.ASecondCollectorsPieceIsReadThoughTheFirstsWasIncomplete` and the four after it, `Assembly.ARecordOfTheTimeBeforeARestartIsStored`, `ARecordThatComesBeforeTheCatalogIsStored`,
`Reading.CollectorsTellWhichMinutesHaveLatelyGotABatch`, `Clients.OfALateReportAreListedAndShutOutNoOther`.

**Cost.** Each minute is listed about three more times, on a thread of its own. Up to 9 KiB for each host. A span that is read late is not tested, so a collector's stop costs its exported hosts `delay_seconds` of testing.

**A second gap.** A new detector assumed that another had run until 15 minutes before. After a longer outage it missed late records. A review of this journal (a model) found that, and it was shown in a unit test only.
Now a detector with nothing left to read tells the leader so for each host, every 5 minutes: a *sweep*. The mark travels behind the late reports, so it is saved only once they are. The next detector looks into all changes since then, up to a day.
We first meant to save one time for the whole map, but hosts move between detectors one by one. Two other places forgot as well: a detector gave up on changes after 15 minutes without two collectors,
and a restarted collector took only its newest 15 logs for changed. It now goes by the files' times too.
Tests: `Detecting.ALateRecordIsReadThoughNoDetectorRunsForOver15Minutes`, `ALateRecordIsReadAfterAllButTheCollectorsWereDownForLong`, `RealDisk.ARestartedStoreKnowsWhichOldMinutesHaveLatelyChanged`.
It costs 8 bytes for each host in `SavedSpans`, in a new field that older heads lack. After an outage, a new detector reads that much again on one thread. So it does all of a collector's folder that was copied without its times.

**A third gap.** A sweep covered only the host's own site. Records that it sent to another were missed if that couldn't be read for 15 minutes, and the host moved meanwhile to a detector with no host there.
One mark for all sites would let a dead site make every new detector read a day of every host again. So there is a mark for each host and site (`Sweeps`), and `Detecting.RecordsAtAnotherSiteAreReadAfterALongOutage` passes.
The marks are times of arrival, so no record's own date or site decides any more whether it is read.

We had planned to have collectors number their batches, and to delete the rereader and the late reports. That was not built. A number is good for one disk, so it needs rules for lost disks and restored copies, which a time doesn't.
A position would still be kept for each host, since hosts change detectors one by one. And what is read out of turn would still need a report that counts nothing. It would save listing each minute three more times.

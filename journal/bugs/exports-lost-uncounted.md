# Exports that were lost with a disk, or while a collector was down, were not counted
State: fixed, as far as it can be

**Found by** the review that listed the known bugs (a model).

**How it showed.** A lost disk took up to 480 s of exports, a crash took what was in memory, and what was sent meanwhile never came. No counter had any of them.

**Cause.** All that could count them was on that disk, or in that process.

**Fix.** A collector tells its peers how many records wait in its log. If it returns with another log, they tell it, and it counts them once. The file `account` has each UDP stream's last number and the count of records in memory, so the next run counts the gap and the crash. On real processes, a wiped disk and an outage each cost 200 records, and each count was 200.

A retester (a model) then restarted an exporter while its collector was down, and 97 records went uncounted. A stream from a new port, or with a lower number, is now counted from zero. That counts too many if only the port has changed. What the old process sent last can't be counted, since no later message has its numbers, so it [shows as a gap](export-losses-of-unknown-size.md).

**What no fix can save.** An exporter gets no acknowledgement and sends nothing twice. So take a record that is sent while its collector is down, or just before it dies: no surviving disk differs from a history without it, but for a gap in the numbers.
Over UDP nothing slows an exporter either. If records come faster than the CPU can take them, for long enough, any finite queue fills. A longer one only moves that line. Exporting to two collectors covers the first case, and more CPU the second.

**What failed.** We tried to keep what waits through a lost disk. Every 5 s, what each open span had gained was stored on two machines, as a further piece without a seal. On three real collectors, with a delay of 30 s, 100 connections a second, and each direction sent up to 2 s late, one run of each gave:

| | without the copies | with them |
| --- | --- | --- |
| Connections lost with the disk, of 4,300 | 3,197 | 191 |
| With no fault, lines for open connections that never were, beside 4,010 true ones | 0 | 531 |
| With no fault, bytes stored | 43,015 | 87,715 |

A copy has to judge a record before the rest of its connection has come, and a stored piece is never withdrawn. So an answer that came before its client's record stayed as a connection of its own. That traded a counted loss after a rare fault for wrong answers in plain use, and we took it out.

**What worked.** The log's own entries go to one peer, four times a second, and nobody judges them while the collector lives. The peer stores them if the collector starts again, or is silent for `restore_after_seconds`.
It stores previews, since a seal would make detectors pass over another collector's complete piece. What a copy judges too early is now [paired off](exported-counts-of-a-second-piece.md) with the true record, if there is one.
On real processes, with one exporting collector, all of 200 waiting connections were stored once: after its disk was emptied, after it died for good, after a crash, and after first the copy's disk and then its own were emptied. With no fault, nothing more was stored.
`lost disk` now counts only what had long had no copy. The last 0.35 s or so can't be saved, for the reason above.

**Cost.** The log's bytes also cross the network and are synced on a peer. A peer is unhealthy while it has the copy of a silent collector. A crash stores the waiting records twice, and queries give them once. A crash's last round may be counted twice, as `crash` and as `collector down`.

**Tests.** `LogCopies.*`, `Log.ItsCopyIsCutBetweenEntries`, `Accounting.*`, `Account.*`, `PeerView.RecallsWhatWaitedInAPeersLostLogOfExports`. `KnownIssue.ACrashLosesTheRecordsOfItsLastRound` shows the loss.

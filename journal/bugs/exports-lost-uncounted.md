# Exports that were lost with a disk, or while a collector was down, were not counted
State: open. They are counted now, but still lost

**Found by** the review that listed the known bugs (a model).

**How it showed.** A lost disk took up to 480 s of exports, a crash took what was in memory, and what was sent meanwhile never came. No counter had any of them.

**Cause.** All that could count them was on that disk, or in that process.

**Fix.** A collector tells its peers how many records wait in its log. If it returns with another log, they tell it, and it counts them once. The file `account` has each UDP stream's last number and the count of records in memory, so the next run counts the gap and the crash. On real processes, a wiped disk and an outage each cost 200 records, and each count was 200.

A retester (a model) then restarted an exporter while its collector was down, and 97 records went uncounted. A stream from a new port, or with a lower number, is now counted from zero. That counts too many if only the port has changed. What the old process sent last can't be counted, since no later message has its numbers, so it [shows as a gap](export-losses-of-unknown-size.md).

**Still open.** An exporter gets no acknowledgement and sends nothing twice, so no collector can get back what came while it was down, or while it had too little CPU to empty its sockets. A longer queue only moves that line. Peers keep their count in memory, and it is shown only once the collector returns.

**What failed.** We tried to keep what waits through a lost disk. Every 5 s, what each open span had gained was stored on two machines, as a further piece without a seal. On three real collectors, with a delay of 30 s, 100 connections a second, and each direction sent up to 2 s late, one run of each gave:

| | without the copies | with them |
| --- | --- | --- |
| Connections lost with the disk, of 4,300 | 3,197 | 191 |
| With no fault, lines for open connections that never were, beside 4,010 true ones | 0 | 531 |
| With no fault, bytes stored | 43,015 | 87,715 |

A copy has to judge a record before the rest of its connection has come, and a stored piece is never withdrawn. So an answer that came before its client's record stayed as a connection of its own. That traded a counted loss after a rare fault for wrong answers in plain use, and we took it out.
Two designs are untried. Queries, sums and detectors could all pass over the copies that a seal replaces, which needs a seal that names them. Or the log's own entries could go to a peer, which needs a new call between collectors. Neither saves the last moments. Exporting to two collectors does, and covers outages too.

**Cost.** A crash's last round may be counted twice, as `crash` and as `collector down`.

**Tests.** `Accounting.*`, `Account.*`, `PeerView.RecallsWhatWaitedInAPeersLostLogOfExports`. `KnownIssue.ACrashLosesTheRecordsOfItsLastRound` shows the loss.

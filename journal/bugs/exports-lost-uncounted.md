# Exports that were lost with a disk, or while a collector was down, were not counted
State: open. They are counted now, but still lost

**Found by** the review that listed the known bugs (a model).

**How it showed.** A lost disk took up to 480 s of exports, a crash took what was in memory, and what was sent meanwhile never came. No counter had any of them.

**Cause.** All that could count them was on that disk, or in that process.

**Fix.** A collector tells its peers how many records wait in its log. If it returns with another log, they tell it, and it counts them once. The file `account` has each UDP stream's last number and the count of records in memory, so the next run counts the gap and the crash. On real processes, a wiped disk and an outage each cost 200 records, and each count was 200.

A retester (a model) then restarted an exporter while its collector was down, and 97 records went uncounted. A stream from a new port, or with a lower number, is now counted from zero. That counts too many if only the port has changed. What the old process sent last can't be counted, since no later message has its numbers.

**Still open.** An exporter gets no acknowledgement and sends nothing twice, so no collector can get back what came while it was down, or while it had too little CPU to empty its sockets. A longer queue only moves that line. We did not try to copy the log to a peer, since exporting to two collectors has the same effect, and covers outages too. A new TCP connection numbers afresh, so a gap there can't be counted. Peers keep their count in memory, and it is shown only once the collector returns.

**Cost.** A crash's last round may be counted twice, as `crash` and as `collector down`.

**Tests.** `Accounting.*`, `Account.*`, `PeerView.RecallsWhatWaitedInAPeersLostLogOfExports`. `KnownIssue.ACrashLosesTheRecordsOfItsLastRound` shows the loss.

# A loss of exports that could not be counted was not shown
State: fixed

**Found by** an independent tester of the exports (a model).

**How it showed.** A collector took IPFIX over TCP, its syncs stalled for 4 s, and it lost power. About 400 records were lost, and no counter moved. Nothing showed either what an exporter had sent last, if it restarted while its collector was down.

**Cause.** A loss could only be told as a number, so an unknown number was 0.

**Fix.** `ripplemap_export_dropped_gaps_total` and `status` show a gap of unknown size. While an exporter sends over TCP, the saved account holds such a gap in advance, and only a clean stop takes it out. A UDP stream that the next run never sees continue leaves one too, and so does a damaged account.

**Why there is no number.** Whether 4 or 400 records came after the last sync, the disk is the same after the cut, and the new connection starts at 0 (RFC 7011, section 3.1). The peers' count of waiting records is a second or two old, and also falls as spans are stored. The tester's script asks for a number, and so still fails.

**Cost.** A crash shows a gap for each exporter over TCP even if it lost nothing. None shows if no save succeeded between the exporter's first message and the cut.

**Tests.** `Outage.OverTcpAPowerCutLeavesAGapAndAStopNone`, `AnExporterThatRestartsUnheardLeavesOneGap` and the two after it. We saw each fail before the fix.

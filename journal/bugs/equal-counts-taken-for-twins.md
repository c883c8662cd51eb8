# Two exporters' pieces with equal counts passed for twins

State: fixed

**Found by** an independent tester of flow exports (a model), by reading.

**How it showed.** Two exporters watch one host and send to different collectors. In a span in which both pieces were complete and had as many new connections, only one was read for who called.
UDP flows and open connections are not in that count, so it is often 0 on both sides. A client that only the other exporter saw was not listed.

**Cause.** Two collectors that get the same exports seal the same piece, and the detector spared itself the second by comparing counts.

**Fix.** Collectors list the checksum of an exported piece's records, and only equal checksums make twins. A piece without one, as from 0.3.0, is read.

**Test.** `Reading.ExportedPiecesAreTwinsOnlyIfTheyHoldTheSame`.

**Cost.** 8 bytes for each batch in an open index, and a field in the index file, which 0.3.0 ignores.

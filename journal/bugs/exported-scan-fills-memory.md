# A port scan of an exported host took gigabytes, again at each restart

State: fixed

**Found by** a developer (a model), who listed the tables that exporters can grow.

**How it showed.** An exporter told of 8 million probes of one host, at 400,000 a second. The collector grew to 1,249 MiB. After a kill, finishing that run took 1,797 MiB, so a cap of 1 GiB would have killed each start and each peer.

**Cause.** A span's records had no limit until the span was due, and sealing an attempt takes about 800 bytes. The other tables were limited in entries, whatever their bytes: 16 million open connections took 2 GB.

**Fix.** A host's span that would take over 256 MiB to seal is stored early, as a further piece, and is then incomplete with the cause `too many connections`. So are all spans if together they pass 1 GiB. No record is dropped. The tables of connections and attempts now go by a 64-bit fingerprint. The same scan takes 459 MiB, and 507 MiB after the kill.

| Table | Limit | Beyond it |
| --- | --- | --- |
| Messages to decode | 64 MiB, twice | Counted as `socket full` |
| Each of three outboxes | 128 MiB, with their entries | Flows are counted as `no room`, and sealing waits |
| The shelf | 128 MiB of flows, and 100 MiB of names | Read back, and then `no room` |
| Open spans | 1 GiB, in which attempts count fourfold | Stored early |
| Open connections | 7 million, 210 MB | Spans are incomplete |
| Attempts, and their resets | 88 MB | A resent SYN passes for a new attempt |
| One host's undecided attempts | 100,000 | They stay in doubt |
| Resets within one address | 100 MB | The server's record keeps its own end |
| Flows with no known client | 150 MB | Decided at once, or counted as `client unknown` |
| Known servers | 900,000, 72 MB | Counted as `client unknown` |
| Each exporter's templates | About 30 MB | The idlest domain goes, and its sets wait |
| Each exporter's waiting sets | 256, which is 16 MiB at most | Counted as `no template` |

The sizes are computed from the types, and only the scan was measured. The limits add up to more than 1 GiB, though no one kind of traffic fills them all.

**Cost.** A host with over 330,000 attempts, a million open connections or 2.6 million starts in one span is not tested in it. An exporter without TCP flags can have 7 million open connections, where it could have 16.

**Test.** `Keeping.APortScanIsSealedInPartsOfLimitedSizeAndNoAttemptIsLost`.

# A restarted collector never caught up while a peer was dead

State: partly fixed

**Found by** an independent tester of the core (a model). One of three collectors died and its records were copied again. Another was then restarted cleanly, and every `flows query` failed for good: two machines counted as absent.

**Cause.** Catching up needed word from every peer, even one on which nothing relied any more.

**Fix.** A collector that was whole, and has copied again all that it shared with a lost peer, notes on its own disk that the peer is written off, until it answers again. An empty disk has no such note.

Our first idea was to excuse any peer that is gone, and leave losses to the ledger. That is wrong for an empty or old disk whose other copies are on the absent peer: it would say that it is healthy, and the ledger lags by 2 s.

**What is left.** If a peer dies less than `restore_after_seconds` before the restart, as in a power cut from which one machine doesn't return, the others can't show that their disks are not old ones. They take records,
but answer 503, and queries need `--partial`, until that peer is replaced or removed.

**Tests.** `Restoring.ARestartAfterAPeerWasWrittenOffCatchesUpWithoutIt` and `AnEmptyDiskWritesOffNoPeerThatMayHaveItsRecords`. `KnownIssue.TwoCollectorsCatchUpAfterAPowerCutThatTheThirdDoesNotSurvive` shows what is left.

**Cost.** One small file, `written-off`.

# A restarted collector never caught up while a peer was dead

State: fixed, as far as it can be

**Found by** an independent tester of the core (a model). One of three collectors died and its records were copied again. Another was then restarted cleanly, and every `flows query` failed for good: two machines counted as absent.

**Cause.** Catching up needed word from every peer, even one on which nothing relied any more.

**Fix.** Once every other collector is whole, and has copied again all that it shared with a lost peer, each notes that the peer is written off until it answers again. A collector that restarts
takes that [from another machine](collector-caught-up-too-soon.md).

Our first idea was to excuse any peer that is gone, and leave losses to the ledger. That is wrong for an empty or old disk whose other copies are on the absent peer: it would say that it is healthy, and the ledger lags by 2 s.

**What is left.** If a peer dies less than `restore_after_seconds` before the restart, as in a power cut from which one machine doesn't return, the others can't show that their disks are not old ones. They take records,
but answer 503, and queries need `--partial`, until that peer is replaced or removed.

**Why no rule can mend that.** Take collectors A, B and C, and a power cut. In one history A never returns. In another, A and B return and acknowledge records, B's disk is put back to the time of the cut, and A dies.
B and C then start on the very same disks, and A is silent, in both. To call them caught up is right in the first, and gives a short answer as whole in the second. Comparing the two disks' last
times, or their ledgers, shows nothing, as those are the same too. Only an operator can say that A's disk is gone, by replacing or removing it.

**A lead that was no bug.** An emptied collector that can't dial one peer stays "catching up" while that lasts, as only that peer's state shows that it has restored all and lost nothing itself.
On real processes `status` named the link, `flows query` answered, and the collector was healthy 2 s after the link was mended.

**Tests.** `Restoring.ARestartAfterAPeerWasWrittenOffCatchesUpWithoutIt` and `AnEmptyDiskWritesOffNoPeerThatMayHaveItsRecords`. `PeerView.KnownIssueACollectorCatchesUpAfterAPowerCutThatAPeerDoesNotSurvive` shows what is left.

**Cost.** One small file, `sharers`.

**Since then** `/healthz` names the missing peer and the one command that writes it off, `ripplemap init --remove NAME` (`Restoring.TwoCollectorsCatchUpAfterAPowerCutOnceTheThirdIsRemoved`).

# A collector could count as caught up before its records were back

State: fixed

**Found by** reading, in two ways.

| case | cause |
| --- | --- |
| An old disk says that a peer is written off, though that peer came back, shared new records with it, and died | The collector took its own disk's word |
| A peer that can't reach it, or doesn't list it, still takes its second copies, and it then loses its disk | A peer that had done without it was taken to rely on it for nothing. But that peer doesn't compare a minute again until it stops growing |

**Fix.** A peer is written off only once all the others have done without it, and a collector believes that only from another machine. Each collector also tells its peers its epoch. One that doesn't
count the caller's copies compares everything again for that epoch, so "done without" no longer stands in for "restored".

**Tests.** `Restoring.AnOldDisksWordThatAPeerWasWrittenOffCountsForNothing`, `APeerThatDoesNotListACollectorStillRestoresWhatItLost`, `PeerView.APeerThatHasDoneWithoutThisCollectorHasNotYetRestoredIt`.
Neither case was run on real processes.

**Cost.** The file `sharers` replaces `written-off`. A new collector's start makes its peers compare all their records once more. An empty disk now catches up without a peer that was written off, which it didn't.

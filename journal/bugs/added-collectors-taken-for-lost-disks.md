# Collectors that had lost nothing were taken for two lost disks

State: fixed

**Found by** an independent retester of the collectors (a model). After changes by the runbook, with no fault, `flows query` and `perimeter --dry-run` failed for all earlier time with "lost two machines' disks at once".
It came with the check for double losses in [ledger-wrong-about-losses.md](ledger-wrong-about-losses.md), and was in no release.

| case | cause |
| --- | --- |
| Two collectors are removed, and later two are added at once, or the same two move back from another site | Their peers relied on the removed names for ever, and `init` reuses names |
| Two collectors that hold no records are upgraded at once | A disk with no records and no `sharers` file counted as a replacement |

**Fix.** A collector forgets a peer that its config no longer lists, and that peer's retention, once it has caught up and copied its records again. A disk counts as a replacement only if no store has used it.
That is saved before the store first writes, so a crash during the first start doesn't hide it.

We weighed not relying on peers that run 0.3.0, which would miss a real double loss during an upgrade.

**Tests.** `PeerView.ARemovedPeerIsForgottenOnceItsRecordsAreCopiedAgain`, `Restoring.CollectorsThatHaveRunWithoutRecordsAreNotTakenForLostDisks`, `SharersFile.ANewDiskIsStillRefillingAfterACrashInItsFirstStart`.

**Cost.** One more synced write at a disk's first start.

# Copies on a dead disk, or about to expire, still counted

State: fixed

**Found by** independent testers of the core and of clients' histories (models).

| first event | after the loss of one more collector, 90 s or more later |
| --- | --- |
| A disk gives EIO under a running collector | 1,440 of 1,440 records lost |
| Its `flows/` is deleted | 229 of 852 |
| Its `retention_minutes` is lowered, as the runbook advised | 190 of 747 |

**Cause.** A copy counted if a live process listed it. A failed store listed up to eight open minutes from memory, an unreadable folder changed no epoch, and expiry told nobody.

**Fix.** A collector says whether its disk is sound, and how long it keeps records. Peers count a copy only if it is sound and will last for the site's retention, which is the longest that two machines are set to.
A disk that makes no progress for `restore_after_seconds` is unsound too, and a peer that answers but lists nothing for that long no longer holds up all copying. A collector with a shorter retention deletes only once the others have copied.

Two ideas were dropped on paper. Having a failed store list nothing would hide copies that can still be read and rescued. Ignoring a shorter-lived peer's copies at any age would copy the whole site during a rolling change
of the setting, so they stop counting 10 minutes before they expire.

**The first fix was incomplete.** It counted only peers that were in reach and had room, lest full disks block the cure for them. An independent tester of the fix (a model) cut one link one way: the two ends then disagreed on the
site's retention, the short-lived collector deleted what nobody had taken over, and 279 of 548 records went with the next machine. Worse, the passing view entered the ledger, so the query called them expired. Now the site's retention
comes from settings alone, and the short-lived collector itself sees to two other copies before it deletes. Full disks are still cured by lowering the setting on two machines.

**Tests.** `Restoring.ADeadPeerDoesNotShortenTheSitesRetention`, `Restoring.CopiesOnAFailedDiskAreMadeAgainThoughItStillListsThem`, `CopiesOnAHungDiskAreMadeAgain`, `AShorterRetentionDeletesOnlyWhatHasTwoCopiesElsewhere`. The peer that lists nothing has no test of its own.

**Cost.** Lowering the retention on one of three collectors puts half as much again on the other two, and `status` says so. While one of those is full or gone, it deletes nothing early and is unhealthy. Expiry waits up to 30 s for a silent peer.

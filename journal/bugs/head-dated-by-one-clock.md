# One controller's clock dated and numbered a takeover and a restore

State: fixed

**Found by** a search for the mistake of [the catalog's date](catalog-dated-by-one-clock.md) (a model). On real processes, a restore through a controller that was a day fast dated its version tomorrow, skipped 173,830 versions, and put the term a day ahead.

**What it could break.** A slow clock made the bound on lost versions too low, so with the collectors' disks gone too, numbers could be used again. It also gave a term below the one that running detectors had seen, and they refuse such a leader.
A fast one set that up for the next restore, and showed the evidence as saved in the future.

**Fix.** Every controller already hears from all collectors once a second, and now keeps a vote of their clocks and its own. Takeovers, restores and catalogs use it. Where two machines tie, a date takes the earlier time,
and a restore's version and term take the later, since too high a number is harmless.

That also ends a wait: `catalog apply` took its own vote, and asked the sites one after another. With one frozen collector it took 1.3 s, and now 0.4.

**Tests.** `Controllers.AFastClockDatesNoRestoredVersionInTheFuture`, `ASlowClockDoesNotLetARestoreUseVersionsOrTermsAgain`, `ACatalogIsDatedWithoutAskingTheCollectors` and `Recovery.ATakeoverGoesByTheVoteOfClocks`.

**Cost.** No further call, and no change of format. With a collector's clock ahead and a tie in the vote, a restore skips more numbers than it needs to.

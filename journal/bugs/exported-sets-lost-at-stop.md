# A stop lost the records that waited for a template
State: fixed

**Found by** an independent tester of the exports (a model).

**How it showed.** A collector got 200 records before their template, and was restarted. None was stored, and none counted.

**Cause.** Such sets were only in memory. Counting them at the stop would not have helped, since counters end with their process: drops for `no catalog` and `client unknown` at a stop were never seen either.

**Fix.** Waiting sets are saved with the exporter's templates. They are counted once their template can't come: their connection has closed, their stream is retired, or an hour has passed. What a stop drops goes into the file `account`, and the next run counts it.

**What we rejected.** Saving a full queue whenever it changes would write 500 MB a second at a first start with 1,500 exporters. While it overflows, which is counted anyway, it is saved only at a stop.

**Cost.** Up to ten more small synced files a second, on a thread of their own.

**Tests.** `Decoding.AWaitingSetSurvivesInMemory`, `Keeping.SetsWhoseTemplateCanNoLongerComeAreCounted`, `TheNextRunCountsWhatACrashOrAStopTookFromMemory`, `Accounting.Balances`.

# An outside client is listed twice after its server's name changes

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A machine outside the catalog called the service db, and an unlisted port. The catalog then renamed db to pg, and listed the other port as wiki. After the machine had called both again,
the map's `unexplained` had two entries for it under pg, and two under wiki. Clients on the catalog's hosts had one each. The count of unexplained flows is then too high.

**Cause.** Not traced. The rows from before and after the change seem to get the same name without being merged.

**Test.** None yet.

**Since [asking or doubting](../ask-or-doubt.md).** The two rows are in different sections, and are merged as a version is read (`TidyEntries.AnOutsideClientOfARenamedServiceHasOneEntryWithTodaysRate`). The count in `status` added up the sections, and so still had both.

**The count.** The sections can be in different shards, so no sum of them can merge the rows. Reading the whole version for every `status` would take seconds at 40,000 services.
So a section's summary now says whether it lists outside clients of another service, and only then does `status` summarize the merged version, once, with the function that `coverage` uses (`MapCache.CountsARenamedServicesOutsideClientOnce`).

# An outside client is listed twice after its server's name changes

State: fixed

**Found by** an independent tester (a model).

**How it showed.** A machine outside the catalog called the service db, and an unlisted port. The catalog then renamed db to pg, and listed the other port as wiki. After the machine had called both again,
the map's `unexplained` had two entries for it under pg, and two under wiki. Clients on the catalog's hosts had one each. The count of unexplained flows is then too high.

**Cause.** Not traced. The rows from before and after the change seem to get the same name without being merged.

**Test.** None yet.

**Since [asking or doubting](../ask-or-doubt.md).** The two rows are in different sections, and are merged as a version is read (`TidyEntries.AnOutsideClientOfARenamedServiceHasOneEntryWithTodaysRate`). The count in `status` adds up the sections, and so still has both.

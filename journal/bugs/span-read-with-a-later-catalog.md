# A span was read with a catalog from after its time
State: fixed

**Found by** an independent tester of edges (a model).

**How it showed.** A service was stopped, and 2 s later the catalog gave its port to a new one. The new service was listed for a day as calling the old one's database, and the perimeter admitted it.

**Cause.** Detectors kept only the newest catalog. Spans trail by seconds, or by 10 minutes after an outage.

**Fix.** The settings name the last 16 catalogs' blobs, the leader sends those of the last day, and `CatalogTimeline` picks one for each span. Older catalogs are padded with the newer IDs, as
retired entries, because briefings may already name those. A detector's own memory would not do: the worst case is a detector that was down during the change.

Neither catalog is right for the span of the change. It gets the old one, less each socket, address and program that the new one gives to somebody else. That traffic is listed by address and
program name. We first thought of dropping every changed service for that span, but adding one host to a service would then list all its callers as calling an unknown address for a day. Cutting the
span at the change would lose a call that is made once.

A catalog's time comes from a controller's clock. One that ran an hour ahead would put the catalog off for an hour, so the detector caps it at the time when it got the catalog.

**A gap in the fix.** At first the leader sent only 15 minutes of catalogs, and controllers deleted a replaced one after an hour. Then [late records](records-behind-the-cursor.md) came to be read too, and those can be a day old.
After a change of leader or a second change of the catalog, they got a later catalog's names. An independent tester of flow exports (a model) saw that by reading.

**Tests.** `EarlierCatalogs.*`, `Chain.ACatalogStaysWhileTheSettingsListItAsAnEarlierOne`, `CatalogTimeline.*`, `Detecting.ABacklogIsReadWithTheCatalogOfItsTime`.

**Cost.** Controllers keep 16 more catalogs on disk. For a day after a change, a new leader or detector loads more catalogs. A detector keeps two more indexed catalogs for each of them.

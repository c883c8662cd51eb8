# Exports were placed by a stale catalog, in complete spans
State: fixed

**Found by** independent testers of the clients and of the operator's tools (models).

**How it showed.** A collector was cut off for 50 s while a host gained an address: 8 of 10 complete spans lacked all calls to it. After `start-afresh` the new catalog was number 1, like the lost one, and the collector kept the lost one for good.

**Cause.** The catalog decides which records are irrelevant. The collector assumed that its copy was at most 5 s old, and that a number names one catalog.

**Fix.** A span is complete only once a controller has confirmed the catalog after its end, and waits up to 30 s for that. Catalogs are compared by content. A change spoils the spans since the last confirmation, for hosts whose addresses, sockets or exporters differ.
Reading the code for this showed a third case: a fresh catalog may number hosts differently, which would have sealed one host's waiting records under another's name. They are sealed first, as incomplete.

**Tests.** `Assembly.OnlySpansWhoseCatalogWasConfirmedAreComplete`, `ACatalogThatNumbersItsHostsAfreshMovesNoRecordToAnotherHost`. The comparison by content has no unit test; the tester's case passes, with 151 and 150 connections to the two addresses.

**Cost.** While no controller answers for longer than the delay and than 30 s, exported spans are stored as incomplete. Tests are paused then anyway.

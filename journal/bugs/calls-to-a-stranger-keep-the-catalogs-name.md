# Calls to a stranger are listed under the catalog's name

State: open

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** A host reports that billing has taken store's socket. The map says so and proves nothing, but lists the calls to that socket as calls to store, with no doubt.

**Cause.** The caller's records get their callee's name from the catalog. The other host's report stops tests, and doesn't change seen calls.

**Fix.** None yet.

**Test.** Expected to fail: `Identifying.KnownIssueCallsToAStrangerAreListedUnderTheCatalogsName`.

# Taking an address off a host cut a client that was called allowed

State: fixed

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A job called from its host's second address, which then left the catalog. The next default rules refused it.

**Cause.** A call's source was remembered only if it was unlisted at the time.

**Fix.** It is also remembered if its host has several addresses, or if it is a container's. The map already showed only those that are unlisted now. Admitting every dropped address was rejected, since one that never called may have gone to a stranger. A host that sends no records is not covered.

**Cost.** Such a host's summaries have one more entry for each callee and source.

**Test.** `Resolve.AListedSourceIsKeptIfItsHostCanLoseIt`.

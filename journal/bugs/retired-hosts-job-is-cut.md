# A retired host's job was cut without a word

State: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** A host was dropped from the catalog, and its last day's calls left the map at once. The default rules cut its job, and no line said so.

**Cause.** Leaving the catalog was taken for being switched off. The server keeps addresses only for clients outside the catalog, so it had none for this one.

**Fix.** Its confirmed calls to services are listed under its addresses until they are a day old, as any outside client's are. That is not done for a cluster's nodes or for joined hosts, which are retired because they are gone.

**Cost.** A machine that really is gone stays admitted for a day, unless the list denies it.

**Test.** `Clients.OnARetiredHostStayForADayByItsAddress`, which was seen to fail with the fix undone.

# Calls to a stranger were listed under the catalog's name

State: fixed

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** A host reports that billing has taken store's socket. The map said so and proved nothing, but listed the calls to that socket as calls to store, with no doubt.

**Cause.** The caller's records get their callee's name from the catalog. The other host's report stopped tests, and didn't change seen calls.

**Fix.** While a service has a stranger, its calls enter the table with the doubt `NAME`, so a client that called only the stranger is never confirmed. A stranger shows by its first answer, and that client's report may come first, so the rows of the last minute are doubted too. Older clients are shown in doubt while every instance is a stranger.

**Rejected.** Adding the doubt only when the map is drawn would confirm the stranger's clients as soon as it left.

**Cost.** A perimeter of such a service waits for the operator's decision. A true client whose first call came in the minute before is in doubt until the stranger leaves.

**Test.** `Identifying.CallsAreInDoubtWhileAStrangerAnswersThem` and `AStrangersOwnClientStaysInDoubtThoughItsReportCameFirst`. They failed before the fix.

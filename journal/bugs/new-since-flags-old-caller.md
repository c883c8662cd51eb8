# `new_since` took an old caller for a new one

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** Adding a database to the catalog broke the rule against its new callers.

**Cause.** Calls were compared by their printed names.

**Fix.** `EarlierCalls` puts the earlier map's calls under today's catalog: by socket, by port or program for a renamed service, and by address for a newly listed host. Where the two may or may not be the same caller, the pair is in doubt.

**Test.** `Rules.TakeNoOldCallForNewWhenItsEndsAreListedOrRenamed` and `TakeNoOldCallerForNewWhenOnlyItsHostIsKnown`.

# A used-up token admitted hosts under removed hosts' names

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** A token with `--limit 1` said that it was used up, and then admitted three hosts under names that had been retired and revoked.

**Cause.** The limit was checked only for a name that the catalog lacked, and a retired host stays in the catalog. Its return didn't raise the site's count either.

**Fix.** The limit is checked whenever the site would gain a host. A token also has a second limit, on the hosts that are not retired.

**Test.** `Door.ARemovedHostsNameIsNoFreePlace`.

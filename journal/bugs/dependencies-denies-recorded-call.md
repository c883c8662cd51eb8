# `dependencies` denied a call that the map had

State: fixed

**Found by** an independent tester of the answers (a model).

**How it showed.** A service called an unlisted port of a listed host, and the answer was "no record of a call from it".

**Cause.** Such calls were neither steps nor outside calls.

**Fix.** Every server that is no service is an outside server. On a listed host it is named `HOST:PORT`.

**Cost.** `outside` has more rows.

**Test.** `Outside.IncludesAListedHostsUnlistedPort`.

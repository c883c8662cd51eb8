# Some answers skipped the guard against older versions, or hid a pause

State: fixed

**Found by** independent testers of the clients (models).

**How it showed.** `status` and the list of versions ignored the highest version seen, and the API refused `min_version` for them. A server that was behind said 404 for a named version, where 503 would send
the client elsewhere. `diff?since=0` compared the newest version with itself. With no leader, `status` left out an operator's pause, and the page showed neither problems nor its Pause button.

**Cause.** The guard was written for the one call that returns a map, and 0 meant both "newest" and "empty". The page waited for the leader's list of experiments before it drew anything.

**Fix.** Every answer that names the newest version passes the guard, in the commands, the API and the page. `since=0` is the empty map, as in the command.

**Tests.** `ServerTest.RefusesToGoBack`, `ServerTest.ADiffSinceZeroListsEveryEdge`.

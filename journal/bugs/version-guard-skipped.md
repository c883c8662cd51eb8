# Some answers skipped the guard against older versions, or hid a pause

State: fixed

**Found by** independent testers of the clients (models).

**How it showed.** `status` and the list of versions ignored the highest version seen, and the API refused `min_version` for them. A server that was behind said 404 for a named version, where 503 would send
the client elsewhere. `diff?since=0` compared the newest version with itself. With no leader, `status` left out an operator's pause, and the page showed neither problems nor its Pause button.

**Cause.** The guard was written for the one call that returns a map, and 0 meant both "newest" and "empty". The page waited for the leader's list of experiments before it drew anything.

**Fix.** Every answer that names the newest version passes the guard, in the commands, the API and the page. `since=0` is the empty map, as in the command.

**Tests.** `ServerTest.RefusesToGoBack`, `ServerTest.ADiffSinceZeroListsEveryEdge`.

**Two later leads** of a tester (a model) were rebuilt from the finder's summary, as unit tests that fail without their fixes.

- A server that was behind ignored `min_version` for a named version that it had, for `versions?before=`, and for an empty list. The first answer was true, but the lists lacked versions that the client had seen. All now get 503,
  at the cost of one more call to a controller, so an old version is no longer served from the cache while none answers (`ServerTest.AServerThatIsBehindRefusesEvenToLookBack`).
- Two commands could each read the file of the highest version and then write it, the lower last. They now hold a lock on its folder, so one that is stopped just then holds up the others (`HighestVersion.CommandsThatEndTogetherLeaveTheHighest`).

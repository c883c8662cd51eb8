# "No wait" for pairs that wait

State: fixed

**Found by** two independent testers (models), on Node servers, twice each.

| how it showed | cause | fix |
| --- | --- | --- |
| A server streams pages over one HTTP/2 connection, and waits for a call between the shell and the rest | Each later send counted for the connection's *newest* request, so the earlier answer seemed to have ended | A send also prolongs the answer of the request that it is linked to |
| A service forgets an audit call for each request, and a tenth of its requests wait for a timer's batch to the same server | Up to 5% of the *calls* could lack a row, but one such call can hold any share of the *requests* | Each request that is open all through a call with no row counts like a reply that came in time |

**The wrong assumption** was that what has no row is small. Both pairs are now possible, in one run of each tester's script.

The batch's pair was then still `no-wait` for its first seconds, in 2 of the tester's 4 runs. A timer's call can pass for the afterwork of an earlier request, and so have a row with an unknown witness. We inferred that from the code, and saw no such row. Those calls now count like the ones with no row, and 6 of 6 runs, polled each second, never had the state. A service that only forgets its calls still gets it.

To demand a row for every call would end the state for everyone, since the calls at the start of each following have none. So the tolerances remain, and the manual lists them: 3% of the requests may sit through such a call, and 5% of the rows may be unknown.

**Cost.** The new count pairs a span's messages once more, but only for a callee that has ignored replies and no habit of linked ones.

**Tests.** `LinkerTest.AnAnswerMayGoOnAfterItsConnectionsNextRequest` and `Chains.NorWhileRequestsSitThroughARareCallOfNoRequest`, which both failed before.

# `cause` named healthy services

State: fixed

**Found by** an independent tester (a model), with Node servers and Redis, on the day that the command landed. Each of the five has a unit test. The tester's scenes were not run again by the author of the fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| Minutes after a freeze, nine requests were still "waiting" on an edge with one connection | Connections shared a bit in `LastSpeakers`, so another's reply hid an end | The table has tags, and an end is left out only if its own connection is known to be answered. Waits of over half a minute no longer count while as many requests as ever are answered |
| After an outage, a front that had always taken 1.5 s was "slow" | Its quick errors had been learnt as usual | A wait that was common is never slow, and windows that are far quicker are learnt ten times more slowly |
| A service that crashed every 8 s blamed its slow callee | Requests whose client died counted as unanswered | They don't account for a caller that refuses connections, while the callee still replies |
| The death of an entry point's machine blamed the next service | The dead host's last window stood for 90 s, so the next service seemed to be fed | A host that is two windows behind shows no calm, and is named if what it calls falls idle |
| With no detector, old figures passed for now | The same 90 s | Edges with no records for 40 s count as not judged |

**The wrong assumption** in the first was that a rare collision is harmless. An incident has thousands of abandoned requests, and three ghosts were enough.

**Cost.** If one instance of many hangs behind a full pool, and its caller turns the rest away at once, the edge is named for only half a minute.

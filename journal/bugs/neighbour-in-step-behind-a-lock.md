# A neighbour in step, behind a shared lock, is taken for the caller

State: partly fixed

**Found by** an independent tester of edges (a model).

**How it showed.** Two services share a process and a lock, and get their requests together. Only the second calls a database, after it has had the lock. The map said that the first calls it, after 31 s in one run and 250 s in another.

**Cause.** A race assumes that a mark passes to another program only in a message. Here, holding the first service's request let the second take the lock at once. Its call left *early*, and so was missing from its usual lag, which the race took for a held call.

**Fix.** `Company` measures whether other inputs keep step with a service's requests, within 4 ms and within 64 ms. If they do, its races count only the outputs that leave while a hold lasts, all alike, and it follows no routes.
Unrelated work at a lock was already excluded, since then a request adds no outputs.

**Tests.** `HostRacesTest.ANeighbourInStepBehindALockIsNotTakenForTheCaller` and `ALocalClientThatGoesOnIsNotTakenForTheCallerButOneThatWaitsHidesNoCall`.

**Tried.**
- Counting early outputs in every race would mend this case, but not a lock that is kept for longer than a hold, where the call moves by exactly the hold.
- Acting only once company is significant was too slow: with the neighbour 30 ms ahead, the race had won 32 nats first.
- Assuming company until it is ruled out is safest, but busy hosts take too long to rule it out. With `requests`, due calls at 15 minutes fell to 42.8%, from 55.5%. So it is assumed only for the first 1,000 requests.
- Counting a local client as company lost the plain case of a front, a proxy on its host and a database: the proxy's call came later than a hold. Such a client is now left out of the count, and for its requests a race counts early outputs in full.

**Cost.** With `requests`, on `generate --services 120 --hosts 45 --rate 30000 --seed 5101`, due / all calls at 15 minutes are 44.1 / 26.8%, against 50.5 / 30.8% with the check switched off. Services with an owner of their own lose nothing.

**Still open.** A neighbour that keeps step from over 64 ms before (`KnownIssue.ANeighbourThatKeepsStepFromLongBeforeIsNotTakenForTheCaller`). On a very busy host, company beyond 4 ms may also show too late, and a local client is assumed to share no lock that is kept for longer than a hold.

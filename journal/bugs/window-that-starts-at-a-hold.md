# A window of 60 s that starts at a hold can have over 2% held

State: closed, as a limit

**What is open.** When traffic falls, a window of 60 s that is no clock minute can pass 2%. Expected to fail: `KnownIssue.AWindowPassesTheBudgetWhenTrafficFalls`. The notes below are from when this counted as a stated limit.

No agent knows how far traffic will fall after a hold, so the promise is for clock minutes and for the 60 s up to each hold. `Account.EveryWindowKeepsTheBudgetUnlessTrafficFallsByMoreThanIsLeftUnspent` replaces the expected failure.

**Found by** an independent tester of the core (a model). Its checker saw 35 of 1,728 requests held in one such window, which is 2.03%, under faults. No clock minute passed 2%.

**Cause.** The agent checks the clock minute and the last 60 s whenever it holds. `docs/promises.md` said "any 60 s", which also covers windows that end later, and so depends on requests that have not come yet.

**No fix is possible.** If a service's traffic stops just after a hold, the window that starts at that hold has one request, and it was held. So only an agent that never holds can keep 2% in every window.
More slack would make it rarer under steady traffic, at a cost in proofs for every service. The brief's "per minute" is kept. The page now says which windows are checked.

**An independent check** (by a model) agrees, and says when the bound does hold. A window's holds all lie in the 60 s up to its last one, which the agent checked.
So any window keeps 2% if it has as many requests as those 60 s, and constant or rising traffic needs no slack at all.
Slack covers a fall of its own size. One hold in 17 covers 5.9%, once an instance has 850 requests a minute, and 35 holds in 1,728 requests took a fall of over 6%.
Random arrivals can fall by any amount, so no slack makes it certain for them.

**Tests.** `KnownIssue.AWindowThatStartsAtAHoldHasTooManyIfTrafficFalls`, with a fall of 10%, and `AlikeTest.EveryWindowKeepsTheBudgetUnlessTrafficFallsByMoreThanIsLeftUnspent`.

**Cost.** None.

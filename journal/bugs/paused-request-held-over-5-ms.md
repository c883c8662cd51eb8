# A request of many exchanges counts as several

State: partly fixed

**Found by** an independent tester of the history (a model), while reviewing a change to an outside checker that had excused such holds.

**How it showed.** With no fault, requests of 200 exchanges, 25 ms apart, were held more than once. 7 of 119 lost over 5 ms, and the worst 9.4 ms.
[One assumption](../one-assumption.md) cured that only for services with a `longest_request`. On default settings, 4.3% of a minute's conversations of 12 exchanges were still held.

**Cause.** A connection earned a request every 100 ms, and rested for 1 s after a hold, however plainly its conversation went on.

**Fix.** A message goes on with the conversation if its client's pause is under the longest request, and at most twice the one before plus 10 ms. The server's own time is no pause. A conversation is counted once and held once.
After 10 s with no long pause the connection is taken for a pool's. The same scene then had 1.5% and 1.1% held.

**The cure that we didn't take** leaves a connection alone for as long as its exchanges come within 100 ms. A pool with 40 random requests a second then keeps under a tenth of its earnings, and a client with an even pace earns nothing for ever.

| simulated `calls`, on three meshes of 100 services | 2 minutes | 5 minutes | 15 minutes, of 1,245 | `depends` |
| --- | --- | --- | --- | --- |
| before | 26.9% | 42.2% | 683 | 305 |
| **the fix** | 26.5% | 42.0% | 672 | 300 |
| leaving them alone | 25.6% | 40.4% | 672 | 296 |

**Cost.** Under a point of recall there. Three busier meshes of 30 services went from 53.5 to 54.2% at 5 minutes, and from 181 to 177 of 299 at 10. A client with an even pace earns one request in its connection's first 10 s.
`EngineTest.MapsEveryCallOfTheDemo` then proved 13 waits on its one seed, where it wants 14. Over 30 seeds the mean was 13.97 before and 13.93 after, and 27 and 28 seeds reached 14. So that test now takes the median of seven seeds, with the same floor.

**Tests.** `Connection.AConversationOfSecondsKeepsBothLimitsWithNoSetting` and `LongRequestTest.AConversationThatOutlastsTheDefaultEarnsOneRequest` were seen to fail without the fix. `Connection.APoolIsStillHeldWhetherItsPaceIsEvenOrRandom` is their control.

**What no default can fix.** Requests of 40 exchanges that follow each other with no longer pause are the very packets of a pool with 40 times as many requests. An agent that holds that pool once in N exchanges passes 2% for requests of over N/50.
The same goes for a conversation whose pauses are long or random. Such services need the setting. `KnownIssue.RequestsLongerThanTheSettingAreHeldTooOften` and `KnownIssue.ARequestOfManySecondsIsHeldAgainAndAgain` are expected to fail.

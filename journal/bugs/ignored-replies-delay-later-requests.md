# "No delay passed" where a later request waits

State: fixed

**Found by** an independent tester (a model), on real processes, twice each.

**How it showed.** With nginx's `mirror` and clients that keep their connections, a callee that was 200 ms slower raised the median latency from 3 to over 150 ms. So it did for a handler that answers and then calls on the same thread, and for one that orders the next request's ticket. The row said "no delay passed", and `check` called a rule against the dependency kept.

**Cause.** The kernel sees that each answer leaves before its own request's reply. It is the next request that waits, and only once the callee is slower than the gap between requests.

**The first fix** let such a row keep no rule and clear no suspect, and asked that nearly every call be ignored. The row was still printed for all three scenes, and no longer for the one forgotten call of the shop.
That was an error of counting: the analyzer told of ignored calls only once it knew the habit, and the mapper compared them with all calls since the start.

**The second fix** asks for evidence that later requests don't wait:

- A reply is not ignored if the request's own reader slept for it, since that thread could take no other request.
- At least three later requests must have come while such a call was out, and sent something before its reply. Where clients keep their connections, only the next request on the same connection counts.

The three scenes are now "possible". The control that calls from a pool has "no delay passed" after 30 s, and the shop's payments service within four minutes.

**The limit.** A later request that first sends something else and only then needs the reply looks free, and so does one that draws on a deep stock of tickets. A long outage can also fill any queue. No short delay passes there, as the row says, so it still keeps no rule.

**Traced rows.** A loop that works for 10 ms on a needless reply, and answers on a 9 ms timer, was traced with an estimate of 1. A trace now needs [some released replies](../timers-and-lateness.md), and that scene has none.

# Why a `depends` edge can be believed

This is written to be attacked. It is the sixth version: the first is in commit 8cc478fd, the fourth, which scored whole latencies, in ed6b9256, and the fifth in 8213c7ff.
It covers the edges that pulses prove. Most are now proved by [held replies](held-replies-argument.md).
**Its claim to join two true steps was refuted.** [Pulses now prove only direct calls](depends-from-flows.md), so read "route" below as a direct call whose held replies have shown the delay, under any sensor.
[reviewing-the-pulses.md](reviewing-the-pulses.md) has the attacks, and [pulses.md](pulses.md) the measurements.
Section 1 is a theorem, 2 is one but for small terms, 3 is an experiment under stated assumptions, and 4 is a set of guards with no bound.

## The experiment

Time is cut into slots of 20.08 ms (249 to a span, so that no round period keeps its phase). For service D and slot t there is one coin
`Z(D,t)`, with odds p, from a keyed hash of D, t and p. It also gives the hold's length, 2.25 to 2.75 ms. At its first request of the slot, each instance
asks its account whether it can pay, and only then reads the coin. The slot is a **trial** of D if any instance said yes.

## What is measured

A **remainder** is the time from the start of one of A's calls, to a callee B, until the answer to a request that was open then. A's remainders for B are one **stream**.
A **route** is a stream and a service D, where B is D or seen calls lead from B to D. Each route is tested by itself, and one that passes proves the pair.

**Each step of a route must be measured by itself.** Holds on B's replies must delay A's answers, unless A has only flow records. And B must be D, or **vouch** for D: it has its own edge to D, and D's pulses plainly lengthen no call of B's that doesn't lead there.
So what follows has only to show that two true steps are joined.

- Nothing is traced. Where several requests are open, the call is shared among them by their ages alone. No reply's time enters those weights.
- A call that starts within 0.4 ms of a reply from the same callee has no remainder, since a hold there would move its start.
- Where the request is alone in a known process from the call on, the time of its **later** steps is taken off. That covers only callees whose calls, in earlier spans, mostly ended
  within 2 ms before the next step. If such a call outlasts its step or overlaps another on its connection, the remainder is **dropped**. The time of the call itself is never taken off.
  Calls to one callee that each follow the last at once count as one, but only if that is the callee's habit. Otherwise the remainder is dropped too, as it is if an earlier awaited call was still out.
- On a connection with overlapping requests, an answer counts only if all requests that it could belong to had come before the call.
- Where some calls can't be timed (a Unix socket, a server outside the catalog), whole latencies are a stream too. They prove nothing through a pool that flow records don't show.

A remainder's score `ψ` is the centred log likelihood ratio of "half are a hold longer" to "usual", under a law learned from earlier spans. It is spread over the slots that a call
of the usual length would cover. `Y(t)` is the stream's sum for slot t.

## What a hold at D can do to a stream without a dependency

| way | example | answered by |
| --- | --- | --- |
| nothing | most routes | 1, the proof |
| **flux:** remainders cross the window's edge or are lost, and those that do aren't typical | a client calls D and then A; closed loops; clock error; a dropped remainder | 2, the check |
| **phase:** a moved request meets something else at A, or below it | a timer or a closed loop in step with a group commit | 3, the control |
| **pairing:** a moved request no longer overlaps another | multiplexed connections | 3, the margin |
| **contention:** other work is moved into the way of an unmoved request | D's caller shares a disk with A | 3 for unrelated traffic, 4 for lockstep |
| **moved calls:** a background call starts later or takes longer, so remainders change and latencies don't | work after a reply, beside the next request | 4 |
| **participation:** who takes part depends on earlier coins | a spent budget | the filtration |

An edge must *pass* 1 to 3, since a fast false signal outruns "we saw no sign of trouble".

## The filtration

Order the coins by the moment when some instance first reads them. `F` holds all earlier coins, every other service's coins, and all of the traffic's
own randomness. Whether t is a trial is settled before any instance acts on `Z(D,t)`: the first yes comes at a moment that the coin can't have moved, and later
ones change nothing. So it is in `F`, however it depends on earlier coins, budgets or skew between instances. That needs the answers of *all* of D's instances,
so a span in which one is missing, or in which they disagree on the odds, has no trials. How many instances took part, and how many requests were held, do see the coin, and
no bet reads them. A hold that the account refuses inside a marked slot only weakens the mark. Laws, weights, stakes and baselines come from earlier spans, or from slots before t−1.

Routes are first screened, by any means. A test opens for a promising one, and bets only on *later* coins. So the screen can't bias it, and only opened tests are counted in the threshold.

## 1. The proof

Null: D's coins change nothing in the stream. Then the score s of slot t is in `F`, the factor `exp(sZ)/(1−p+p·exp(s))` has mean 1, and Ville's inequality
bounds the chance of ever reaching the threshold, as for `calls`. This pays for the number of routes. It says only that *something* moved.
Call a false route **fooled** if its stream does move. There are few of those, so the remaining tests have lower thresholds.
Their number is not known, and so **the promise of 1 in 10,000 is proved only for routes whose streams don't move.** For the others it is measured.

## 2. The check, against flux

Null: each remainder keeps its length, weight and law, and a hold only makes calls start later, or removes remainders. Which ones move, how far, and how predictably is left open.

The check scores each remainder by `max(ψ, 0)`, **not centred**, times its share in slots t−1 and t. Nothing before D's slot can move, and if clocks differ by
under a slot, that moment is after the start of A's slot t−1. From there on, a share can only fall as the call gets later. So the marked score is at most the sham's,
remainder by remainder, and then the factor's mean is at most 1. The check must reach 5, and more as the proof grows, so a late fluke doesn't do.

Not exact: when A's clock is behind, the next coin can also lower this slot's score, which is a term in p². A span in which the stream is empty is skipped.
Assumed: no call gets *earlier*, as one can behind a queue that a held request has left, and none is added, as a retry is.

## 3. The control and the margin

A's own holds move the arrivals of its requests by the same 2.5 ms, on coins of their own, and are taken off the times. So they show by experiment what a moved arrival does to this very stream.
Only D's trial slots are read, since a quiet D picks out the requests that have to do with it.
Those requests are scored twice, for being a hold late and for being a hold early. A request in step with a tick is always one or the other: it misses the tick, or it waits less for it.
Each effect is given as a share of what it would be if every remainder were a hold longer. There must be a share m such that

- both effects of A's own holds are 2 standard errors under m, by their own noise and by that of the pulses' sample, and
- the effect of D's pulses is 2 standard errors over 1.5 m, plus 3% for contention, plus all the late scores of answers that another request overlapped by under two holds, as if all of those lay in D's trials.

A time that is rarer than half the usual density counts as changed. A move can also take a request to where others usually are, so a route fails if own holds plainly change the ranks, by two thirds of the pulses' effect.

These are normal approximations that are looked at often, so they protect only routes that are clearly on the wrong side. If the pulses clear even m = 4, the control isn't asked.

An instance that holds under 0.1% of its own requests has no control. For its part of the stream, the margin has a bound from the spectrum of its arrivals instead: requests with no
spectral line are uniform in any tick's phase, before a move and after. Those in step may gain the score's whole range, 2.5 times over, and the share that a line in the noise could hide may gain one hold's worth.

Assumed:

- A's own holds move the same requests as D's do, or others like them. Changes of different requests don't cancel in both scores, as they do when they are spread evenly over a tick and D moves only some.
- D's holds gain at most 1.5 times what one own hold does, late or early, even where several add up.
- Without a control: a tick is steady for 20 s, and lines of different phases don't cancel.

## 4. The doubts

A latency is the request's age at the call, plus the remainder, plus what was taken off. Under the null the latency stays, so a remainder can change only against one of the other two.

- **A later call that is held, or a call that is moved, makes it shorter.** Under a law with two peaks that can score as late. So each remainder also has a rank among the usual times, which can only fall as it gets shorter.
  A dropped remainder keeps a rank that is no higher than its own would have been. The ranks must rise by 2 standard errors, and by half of what the scores forecast.
- **A request that is moved under an unmoved call makes it longer.** That call is then not the request's own, so the request's age at the call is at least as sharp as the remainder. The ages must not look a hold younger, by a third of what that would forecast.
- **The call itself must be longer,** unless it goes straight to D.

Two more can hold an edge back, but only where the other streams are quiet enough to speak. So noise defeats them, and they promise nothing. To give them time, no route passes before 20 of its remainders have been late.

- **The time enters elsewhere.** If D's pulses lengthen A's calls to a service that doesn't vouch for D, by 15% of what they seem to add to the answers, then the time is lost in a queue.
  Calls to A itself, and to services that vouch for A, are excused, since without owners its neighbours' calls pass for its own.
- **Latencies are left alone.** The stream's effect forecasts one in the scores of whole latencies. If none at all is likelier than that forecast, only the remainders moved.
  Every request is in those, with or without a call. Under flow records this is the only guard against a background call that is moved *into* a request.

Conceded: lockstep at a queue that no timed call shows, such as A's own worker, where the route has no measured first step. That is so under flow records, and through a Unix socket or a server outside the catalog.
It takes a call to D that is held in the same slot as another request to A is moved. Every time that a pulse changes is then as in a true dependency.

So the edge's exact meaning is: *small delays at D delay A's answers, and not by moving A's arrivals.*

## The gain

[The manual](../docs/internals/dependencies.md#gains) lists the bounds, and [bounding-the-gain.md](bounding-the-gain.md) has the measurements. Without queues, a latency is made of sums and maxima of times. So no hold shortens it, a hold adds at most its own length,
and the effects on steps that follow each other add. Nothing more is taken for granted about how holds combine at A.

- **Below.** Holding all requests adds at least as much to a step as any one slot's holds do, and so at least any average over slots. A remainder's shares in its slots are such an average.
  The marked slots' excess, less the shams' at their odds, is a martingale around it. Unheld and untimed requests add 0, and clipping and clock error only lower it.
- **Above.** An answer is delayed by at most the sum of its calls' delays. A direct call's is at most a hold, so those are counted. Another callee's calls count in full in each slot that they touch and in one on each side,
  so the sum has all that the mark added, whatever the clocks. It is divided by the held share of the worst last hop.

Not exact: the held share is an estimate with no bound of its own. The confidence sequences are Fan's, with the range of the holds' effect, and with squares that are raised to what the shams forecast.
That is no theorem for unbounded noise, and is tested with outliers of 20 times the range. The counts have a normal margin.

## Removal

A retest removes an edge when no route's statistic is above 0, and the upper bound for single holds, at the lowest threshold, is under 0.1 and under a quarter of the old gain. The bound makes up for what wasn't held, so it needs no rule about that.
A clock that is off by more than a slot would still remove a true edge, so the cluster checks its clocks before it counts a span.

An edge also goes when a day of complete records has no chain of calls behind it. That needs no coin, just as for `calls`.

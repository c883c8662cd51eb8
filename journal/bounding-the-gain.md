# Bounding the gain

## Problem

On scenes written against it, 28 of 36 intervals held the true gain. On real processes `tls` read 0 to 0.68 for a gain of 1. An edge whose calls had ended was never removed, and nor was a CronJob's.
[The manual](../docs/internals/dependencies.md#gains) describes what replaced that. Every figure here is one run. M is `generate --services 400 --hosts 150 --rate 30000 --seed 8101`, and P is `pooled_mesh.py --seed 3`. Both ran for an hour, and all choices were made on them.

The wrong assumption was that the requests which A waits for are held as often as D's others, and timed as often as A's others. A connection rests for a second after a hold, so of six queries in a row only one is held.
The new bounds need less. The lower one counts only added time, and the upper one is a count of calls wherever that is lower, as it is for three edges in four.

## What each step gained

Each cell has the median error, the median width in gains, and the share of intervals that hold.

| step | `pulse-traps-intervals`, owners | M | P |
| --- | --- | --- | --- |
| Before (8213c7ff) | 7%, 0.82, 28 of 36 | 16%, 3.06, 97% | 13%, 1.68, 97% |
| Counts, the calls' own times, a model of what a mark can hold, and restarts on a change | 16%, 0.83, 32 of 36 | | |
| The simulator flags handshakes, and whole latencies no longer bound a pair whose calls are timed | 3%, 0.84, 35 of 36 | 9%, 1.84, 98% | 9%, 1.59, 99.8% |
| The held share is measured for each client host | 3%, 0.96, 36 of 36 | | |
| The shams give the variance, and handshakes leave the count | 4%, 0.74, 35 of 36 | 10%, 1.28, 97% | 8%, 1.06, 99% |
| No time is cut short, the worst row counts, and later calls stay in. **Also with held replies and the new schedule** | 4%, 0.88, 40 of 40 | 14%, 2.60, 99.7% | 7%, 1.17, 100% |

The last row has three times as many edges on M, and I did not part its causes. Most new edges are proved by a few held replies, long before pulses say anything of their size. The median held share also fell from 72 to 43%.

## What was wrong besides the bounds

- **The truth.** It drew each wait for a tick afresh, so `two-commits` had a gain of 1.3. The second commit swallows the first hold, and the gain is 0.3. The sampler now keeps the phase within a request.
  My first version added a hold only after the callee's own tick, and so gave 1.54 where the product rightly measured 1. It still ignores arrivals that are in step with a tick, and queues. Most misses on M are by 1 to 3%, where the count of one hour is set against a sampled long-run mean.
- **The simulator** never flagged a handshake's turns, as agents do. It does now. Its records still spread pooled calls over more connections than its injector does.
- **The stand-in processes** sent handshake turns of a request's own length, which agents rightly take for requests. That was `tls`. With differing lengths, 19 of 19 intervals held on real processes, with a median error of 6%. Before, 19 of 21 did.
- **A job's `reaches` edge** was removed between its runs, since a service without hosts reached nothing. The new test of rare jobs found it.

## Wrong guesses

| guess | how it failed | now |
| --- | --- | --- |
| The caller's host can work out the held share from its connections | `pooled-among-new`: the model said 100%, and 20% were held | D's hosts count held requests by client host. The model only parts a host's services, and finds rows |
| Seen calls on real servers are like the simulator's | Probes and idle connections have no owner, so they joined everything to everything. Upper bounds were 13 to 1,100 | Only links that carry calls are followed. With the next row, the same records give 1.0 to 9.8 |
| The range term of the confidence sequence is small | It was twice the variance's term or more, and one stall set it for good | It covers only what holds can add, and the shams give the squares |
| Untimed and clipped requests are like the rest, if 70% are timed | A second model's scenes, in which just the slow requests wait, got 5 wrong bounds of 7 and lost a true edge | No time is cut, and one overdue time in 1,000 voids a bound on time |
| The share that a direct call passes on bounds it from above | The held calls may be those that nobody waits for | Deleted (last in c12f1718). It bounds only from below |
| A remainder's rise is the answer's | A later call that was taken off can swallow it | Later calls stay in |
| Streams add | One hold shows in several, without owners or in a shared process | The lower end is one stream's. So is the estimate from flow records, whose error fell from 127 to 29% |
| Each call with a remainder passes on the same share | A background call in step with an awaited one gave a lower end of 0.80 for 0.67 | A request counts once, and a call that outlasts its answer doesn't |
| D's logs have all of its requests | They leave out calls from its own process: 0.42 for a gain of 1, on a fresh seed | The callers' counts are used too |

## Ideas that were not built

- **Count D's requests in the slots in which A's call is open,** less their usual number. It needs no coin, so it has 100 times the data. But a closed loop that calls either A or D gives 0 for a true gain of 1, and shared bursts swamp it at a popular D.
- **Bound a way through B by B's own gain.** That would narrow most wide intervals. It takes A's calls to be like B's other requests, and endpoints differ.
- **Make up for unheld requests in the lower end.** It would about double that end. It needs the best-held caller's share, where a burst or a site can deceive.

## Where it stands

The manual has the figures on fresh seeds. Its first two rows are from before the mends in the last two rows above. The error and the cover meet their aims with owners. **The width misses its aim of 1 by far.** On the fresh mesh of 400 services, pairs with only a direct call have a median width of 1.07.
Those with any other way have 16 to 18: that way's calls spread over tens of milliseconds, and its last hop is far busier than A. Of all edges there, 95% have a lower end of 0.
On real servers 46 of 48 intervals held. Both misses are two queries on one new connection, which the agent counts as one request.

Next, in order:

1. Traces and relayed replies could bound both ends, if their counts had bounds. They now only guide the estimate.
2. A monotone function of the time with a slope of at most 1, flat where times are rare, also bounds from below, with a rank's noise.
3. Without owners, the estimate still adds streams whose calls were made together (`--sensor requests`: 34% error).
4. Bounds for pairs with no effect come only from whole latencies and the calls' times, so noisy services get few.
5. In `triples`, before held replies, the gain followed the change but the retest never passed, so the edge was stale. That was not traced.

Deleted: the guesses of the held share, the widening to 10% where bounds crossed, the rule of 70% for removal, the wide window over remainders, and the limits on a slot's range.

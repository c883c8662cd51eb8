# Timing answers from the call

## Problem

Pulses proved 9 / 6% of the true pairs of a generated mesh in an hour, against an aim of 60 / 45. Two kinds of scene gave false edges, and intervals were 9 gains wide. [pulses.md](pulses.md) has that design, and blamed the budget.
Recall is in percent, of the pairs with a gain from 0.5 / from 0.1. Every figure is one run. M is `generate --services 400 --hosts 150 --rate 30000 --seed 8101`, on which all choices were made.

## The roofline

A toy sampled each service's requests with and without one hold, fitted both laws for each endpoint and site, and added up the evidence that an ideal bet gets in an hour at odds of 1.8%. A pair counts at 14 nats.
It knows which request made which call, and has no queues and no guards, so it is an upper bound.

| what is scored | M | M, indirect, from 0.5 | 120 busier services (seed 5101) | `pooled_mesh.py --seed 3` |
| --- | --- | --- | --- | --- |
| Whole latencies, spread over their slots | 27 / 24 | 8 | 56 / 46 | 100 / 99 |
| Only requests with the call, in the call's slot | 30 / 27 | 10 | 63 / 52 | 100 / 99 |
| From the call to the answer | 37 / 33 | 14 | 67 / 58 | 100 / 99 |
| The same, less the later calls | 45 / 39 | 21 | 71 / 64 | 100 / 99 |
| The same, with one odds for each service, as its busiest connections allow | 42 / 37 | 18 | 66 / 60 | 99 / 99 |
| The same, with half of that budget | 37 / 32 | 13 | 60 / 55 | 99 / 99 |
| No noise at all, as if each hold were traced | 90 / 82 | 91 | 99 / 92 | 100 / 99 |

So **A's own noise is the largest loss, and not the budget.** On M the median strong pair starts at a service with 3 requests a second and a latency of 106 ms. Evidence spans four orders of magnitude between pairs, so doubling it gains about five points.
No score of one service's times can reach 60% there. The study's 60% was on a mesh that we don't have, but the last column shows how much the mesh decides: the same score gets 27 or 100%.

## What was built

[The argument](pulses-argument.md) describes it. Each answer is timed from each outgoing call, with a stream for each callee. Only routes of seen calls are screened, and a service's own holds are the control for moved arrivals.
Records were kept from one run and scored again for each choice. These are M after 30 minutes, with the first set of guards:

| one change from 20.5 / 16.9 | recall | kept |
| --- | --- | --- |
| Taking off no later calls | 17.2 / 14.7 | no |
| Testing whole latencies as well | 20.4 / 16.7 | only where calls are untimed |
| Laws for each callee's host, or for each client | 20.7 / 17.0, 20.4 / 16.7 | no |
| Laws that ignore the request's age | 21.2 / 17.1 | yes |
| Laws that also ignore which callees were called together | 20.7 / 16.8 | no |
| Opening tests at 1.5 standard errors, not 2 | 20.5 / 16.9 | no |
| A score for 30% held, not 50% | 20.4 / 16.8 | no |
| Counting overlapped requests as if they were sure | 20.5 / 16.7 | no |

Only the first matters, so we stopped tuning. The last row is why multiplexed connections aren't scored by occupancy. Before quiet instances had their spectrum, the check and the control together took an hour's 29.9 / 24.4 down to 25.5 / 21.3.

These were whole runs of M for 30 minutes, with the new budget:

| odds for this share of what `calls` leave | recall | `calls` | `waits` | kept |
| --- | --- | --- | --- | --- |
| 80% | 18.9 / 15.3 | 51.3 | 9.9 | yes |
| 110% at busy services | 19.6 / 16.3 | 50.8 | 9.3 | no |
| That, and 200% at quiet ones | 21.5 / 17.4 | 50.4 | 8.0 | no |

The last two also had an upper bound on the gain that is finite sooner, so the odds gain somewhat less than they show.
Taking off the level of nearby slots (d97a46d7) raised the evidence on 12 minutes of real servers' records by 3.5%, and proved no more pairs: 14 of 92. Those records came from a starved machine, where many instances took part in under a quarter of their slots.

## What the attacks changed

I knew that remainders can move while latencies don't, and trusted the whole latencies to contradict that. **One noisy call before the others silenced them.** A second model's scenes got 16 false edges in 119.

| scenes | cause | mend |
| --- | --- | --- |
| `log-after-read`, `async-batch` | A shorter remainder looks late under a law with two peaks | Ranks must rise. A dropped remainder keeps one |
| `page-parts` | A request moved, under a call that wasn't its own | So must the ranks of the time from the arrival |
| `mux-touch` | A hold swapped two replies of later calls | Such remainders are dropped |
| `few-writers` | D's trials picked out the requests in step with a tick, and the control averaged over all | The control reads only those trials |
| `lookups-then-write` | One own hold missed a long tick by so much that it scored 0 | A time unlike all others counts as changed |
| Scene 10 of `random_pulse_traps.py --seed 202` | A background call moved into a request. Whole latencies were those of requests with a call, so they moved too | They are those of all requests |

The first mend used means, and took M from 18.9 to 12.9, since a few slow requests drown a mean. Ranks gave back 17.8. So all the mends together cost about a point.
The code was mended against these scenes, and each fresh batch of random scenes has found something, so expect more.

## Ideas that were not built

- **A coin for each client or connection** parts the hold that moves an arrival from the hold on the call. But a client may share A's host, and further down a chain the last hop is unknown.
- **Slots shorter than a hold** would make every arrival in a slot unmoved by its coin. They need clocks within a millisecond.
- **The slope on the hold's length** doesn't part waits from ticks: under jitter, the chance of missing a long tick also grows with the hold.
- **Tracing by replies' times** would take off later calls where requests overlap. But a hold on a call that nobody waits for changes who gets the next call, at first order.
- **"The time after the reply didn't shrink"** would prove most direct pairs at once. It has no coin in it, and would publish under a placebo.

## Where it stands

The manual at 8213c7ff (`docs/internals/pulses.md`) has the figures on fresh seeds.
Its first two rows are of 96d31dd5. The others, and these, are from before the last two mends in the table above:

| run | recall | edges, false | note |
| --- | --- | --- | --- |
| 400 services, seed 9201, an hour | 21 / 17 | 297, 0 | Holds added 5.75 ms at the 99.9th percentile, and 38 ms at worst |
| The same with `--placebo`, 15 minutes | | 0, 0 | |
| The same with `--method windows`, at its default settings and so not at its best | | 413 true `calls`, 73 false | Pulses are far from twice that |
| `pooled_mesh.py --seed 21`, an hour | 92 | 872, 0 | 84 / 72 after 15 minutes |
| The same for 15 minutes, with clocks up to 20 ms apart | 80 / 65 | 575, 0 | 98% of the intervals hold, and the error is 23% |
| `random_pulse_traps.py`, seeds 201 to 204, 15 minutes | 13 to 38 | 50, **1** | That is the scene above. No test runs it yet |
| Seeds 205 to 207, with 96d31dd5 | 23 to 44 | 53, 0 | Only 44 of 53 intervals hold |

Of `pulse-traps-intervals.json`, 28 of 37 intervals hold. The last attacks left three finds open: `three-lookups` is false with `--cloud`; the edges of `ends` and `ends-below` were not removed in 46 hours; and on real processes, `tls` had 0 to 0.68 for a gain of 1.
No day of 400 services was run, and none from flow records.
**On real servers the guards cost much more than in the simulator.** Twenty minutes' records gave 14 of 96 pairs before the mends, and 8 after them. [Pulses in the cluster](pulses-in-the-cluster.md) has that run.

Deleted: the screen of all pairs, `DependsTester`, the history of tangled connections, the answers' spectrum, and the spectrum at every instance that can be held.

## Next, in order

1. Find what holds real servers' pairs back, by `ripplemesh replay` on records from a machine with CPU to spare. Their gains also read low, which was not traced.
2. Demand an edge from the route's callee to D, wherever that callee is timed. It closes the last scenes with a shared queue, and would cut the tests that are opened. It needs edges from other shards.
3. Flow records. Without owners, every call of the host makes a stream, and the mapper took ten times as long as with whole latencies (80 against 8 s for 15 minutes of 400 services) for 87 edges against 58. Streams that requests don't cause should be dropped at the host.
4. Narrow the gain. A pair is proved by one stream, and its upper bound needs all of them. The callee's own gain would bound a noisy one.
5. Raise the odds of quiet services once their `calls` are settled, and rest services whose routes are all decided. Neither is built, and the second needs word from other shards.
6. Not begun: upper bounds for pairs with no effect, `waits` from pulses, and a bound on the delay that piles up.

The gap from 45 to 90% needs chains of measured steps, which are an inference and no edge.

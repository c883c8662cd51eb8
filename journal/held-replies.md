# Proving `depends` by held replies

## Problem

Six scenes got false edges from pulses, and each round of guards had been beaten by the next scenes. Recall was 19 / 15% after an hour, against an aim of 60 / 45, and [the roofline](timing-from-the-call.md#the-roofline) of any score of one service's times was 45 / 39.
Both have one cause. A pulse's coin covers 20 ms of all of D's traffic. So it moves arrivals and background calls as well as answers, and A can't tell which of its calls were held, which leaves the callee's whole latency as noise.

Recall is in percent, of the pairs with a gain from 0.5 / from 0.1. Every figure is one run, and two points either way are noise. M is `generate --services 400 --hosts 150 --rate 30000 --seed 8101`.
H is an independent mesh of 200 services with health checks and little traffic. All choices were made on these two, for an hour. Other parts of the engine changed between the rows, so only rows that say "alone" isolate a change.

## Options

| idea | verdict |
| --- | --- |
| Another guard for each scene | With a log to D in the slot in which another request is moved, every time at A changes just as in a true dependency. No guard on pulses can be complete |
| Score a latency given the request's age at the call | It is neutral to moved calls and moved requests alike, but needs laws in two dimensions, and does nothing for queues. Not built |
| In marked slots, bet that the answer still follows the reply | It takes a reply to have moved because its slot was marked. That fails under a placebo, for unpaid holds, and at a commit. Not built |
| Join proved steps into chains | An inference. 43 to 62% of the closure of calls is no dependency |
| **Hold single replies, which the client finds by name, and relay each trial upwards with the answer** | Built, first in 6d6567d6. [The argument](held-replies-argument.md) describes it |
| The same from flow records | A client that cancels a call when it answers ends the connection just then, held or not. Not built |

## What each change gained

| | M | M, indirect | H | H, indirect |
| --- | --- | --- | --- | --- |
| Pulses alone (8213c7ff) | 19.3 / 15.3 | 6.2 / 5.2 | 20.3 / 15.9 | 0 / 2.1 |
| Held replies for direct calls, traced by the latest input, and measured steps for pulses | | | 36.4 / 34.7 | 1.4 / 2.1 |
| Relays on one call in 128, and a tracer that learns what follows what | 40.9 / 35.0 | 15.0 / 14.5 | 55.4 / 51.2 | 33.3 / 27.0 |
| *That, with one call in 64 and four times the cap, alone* | *42.2 / 35.6* | *18.9 / 16.7* | | |
| *That, with one call in 64, and trusting callees whose own holds have shown nothing* | | | *59.7 / 53.5* | *41.7 / 30.4* |
| 1.06 ms for hastened timers, not 1.25, since multiplexed replies are held only 1.5 ms; edges no longer wait for their gains | 43.7 / 37.4 | 17.7 / 17.3 | 56.5 / 50.0 | 38.9 / 26.7 |
| Each later gap under the hold, and not their sum; repeated calls count; one call in 64 | 50.6 / 41.1 | 27.7 / 22.0 | | |
| The mends after the review, but for stray calls | | | 63.8 / 55.5 | 44.4 / 34.2 |

The last two rows weren't run on the same mesh, so what the mends cost is not known. In the last row for M, 476 of M's 734 edges came from a callee's own replies, 212 from relays and 46 from pulses.
The strong pairs that were left, by a rough reading of the mesh file:

| cause | pairs, of 312 |
| --- | --- |
| D is too quiet to hold | 35 |
| Slow work or a commit follows the call, at some step | 40 |
| Under 0.15 such calls a second | 58 |
| Some step has no prompt replies: a slower sibling, a crowd, or a callee that is both waited for and not | 68 |
| The rest, mostly too few marks yet, or a busy step that loses most trials | 111 |

On real servers' records the gaps are 0.2 to 2.5 ms. With their sum as the limit, the PHP storefront's first three callees had no prompt reply. With each gap as the limit, 42 to 64% were prompt.

Giving up whole latencies through pools, alone, took 400 services' flow records from 8.8 / 6.5 to 7.1 / 5.6 after 20 minutes. `one-thread` stayed false with them, as soon as its callee had a true edge of its own.

## False edges on the way

Each of these was published by some version. The first five are my own scenes or older ones, and the others are a reviewing model's.

| scene | wrong assumption | mend |
| --- | --- | --- |
| `log-in-step` | A call's kind doesn't see the coin. A hold made the next call its sibling, so the losing marks were never counted, and shams won alone | A low mark gets the worse kind. The marks must agree with the shams |
| `job-ahead-in-queue` | A doubt is as quick as a proof. Five sharp marks proved the route first | Calls are scored as sharply as remainders, and 20 must be late. A veto from the trace (4e5edfc1) didn't help, since the trace was fooled too |
| `job-at-commit` | A later call lasts as long whenever it starts. Pulses had this flaw before | A remainder is dropped beside an earlier awaited call. The bet on tails takes off only callees that are known to stop the work |
| `chain-before-call` | A background chain shows only by outlasting the answer | It is checked against each later call too |
| `mux-touch-slow` | The answer that is relayed is the request's own | A mark that let another request in is low |
| `page-writes`, `loop-writes` | Taking one request for another is harmless within a service. It isn't for its clients | A mistakable trace is not relayed |
| `audit-beside-write` and two like it | A relayed reply was due one hold before it came | A mark must not come where shams do |
| `audit-misses-tick` | A hold can't grow on its way | A mark that isn't prompt is low if any step left during its call |
| `gateway-users` | A swap and the commit that hides it are at the same step. It took one to three hours to show | A trial remembers that later calls followed it below |
| `audit-and-event` | The last other input is the one that the answer follows | Three are compared |

**My wrong guesses.** I took the test for exact three times, and each time the flaw was a choice that saw the coin. A bet that is valid trial by trial is won in the end by any leak, however small, so the margin on the marks matters more than the argument.
I also expected the control on ranks to settle `three-lookups`. What stopped it first was that its callee had no edge of its own. With one (`vouched-lookups`), the rule on rare times and the one on ranks are both in force, and neither was tried alone.

The hope was for fewer guards, and that failed. Pulses kept all of theirs, since flow records have nothing else, and the tracer brought its own. What changed is that 94% of the edges no longer rest on the guards against moved arrivals.
The code was mended against these scenes, and each new batch found something, so expect more.

## Where it stands

[The manual](../docs/internals/dependencies.md) has the figures on fresh seeds, which are of eeaea817 unless it says otherwise. The others are of a9682a11.

| aim | measured | met |
| --- | --- | --- |
| 60 / 45 in an hour | 60.1 / 42.8. It was 61.3 / 43.9 before the last two mends, and M had 50.6 / 41.1 before any | The first half, on one seed |
| Indirect pairs, 35 / 20 | 40.7 / 23.5, and 27.7 / 22.0 on M | On that seed |
| 85 / 70 in a day, and 65 / 45 of indirect pairs | 67 / 62 and 65 / 49, on 60 services. Pulses alone had 55 / 45 and 39 / 27 there | No. No day of 400 services was run |
| Flow records, 45 / 30 in an hour | 13 / 9, in 1,563 CPU seconds against 593 with owners | No. No day was run |
| None false in 30,000, without and with worker limits | 0 of 31,718 and 0 of 31,158, of which blocked workers explain 2. Seeds 1000 to 1049, with 43% of the claims, ran on a9682a11 | On easy meshes and short runs |
| Twice the baseline's true pairs | 721 against 151 with none false, or 550 beside 344 false ones. Windows of 5 and 20 ms were tried | Yes, at the promised false rate |
| 60% on real servers in 20 minutes | 48 of 91, with 19 of 52 indirect pairs and none false, before the last two mends. It was 33 of 92 | No |

On the random scenes, where closed loops and timers keep everything in step, the first version proved only 14 to 53% of the strong pairs in 15 minutes with owners. From flow records the last one proved under 18%.
Slot lengths were not compared again, since pulses now prove so few of the edges. What tracing costs a detector was not measured by itself.

## Next

1. Flow records are far from their aim, and cost the mapper most. If a server's agent told when each held reply was due, the client could check the connection's end against it.
2. Learn the chance of a prompt sham for each origin from the relayed shams. It is now a product of each step's mean, which falls under the margin on long chains.
3. Keep what holds have shown of a callee for each place in a request. About 20 of the strong pairs that M missed pass one busy step whose callee seemed to be ignored.
4. Stop the marks for relays when no shard has a pair left to decide. They only fall to one call in 256.
5. Take the last of several replies for a call's end. gRPC's first is a control frame.

Deleted: the rank of the time from the arrival, and the rule that a time counts as changed only if it was never seen.

# Gains without pulses

Pulses held all of a service's requests for a slot of 20 ms, on one coin. They once proved `depends` edges. Since held replies took that over, they only measured gains.
**Their last commit is dff66f65**, and 9f50460b deleted them. [The manual](../docs/internals/dependencies.md#gains) describes what replaced them.

## The problem

Pulses took a share of every budget, a fifth of the shipped bytes, a second route from detectors to shards, and clocks within 10 ms. In return they gave a good estimate and a nearly useless interval.
The narrow upper ends came from counting calls, which needs no pulse.

## The options

All were scored against the mesh's sampled gains, over the published edges with a gain of at least 0.1.
The simulated mesh is `generate --services 120 --hosts 45 --rate 30000 --seed 5501`, for 1,800 s. The real one is `--services 24 --hosts 12 --rate 2500 --seed 5502`, under `ripplemesh run` for 300 s on a crowded machine.

| gain from | simulated: edges | median error | median width | real: edges | median error | median width |
| --- | --- | --- | --- | --- | --- | --- |
| Pulses, raised to what relays suggested (5cad2234) | 58 | 13.1% | 86 | 6 | 17.0% | 8.0 |
| Relayed trials alone, each standing for the calls since the last | 58 | 17.7% | no interval | 4 | 6.9% | no interval |
| Counts and traces (9f50460b) | 60 | 4.7% | 2.0 | 3 | 0.8% | 7.2 |

Every interval held. The real runs have too few edges to rank the options, and that of the last row had no traces yet.
The second row was 5cad2234 with `Steps::Gain` published in place of the estimate. It was under the bar of 20%, so pulses went.

**Why not relays.** They follow real requests to any depth, so their estimate needs no assumption about a service's clients. But a relay arrives only if every host on its way is followed in the same span, and only on chains that have marks.
A way with no relay is then either unused or unwatched, and no ceiling can tell which. Samples by client need no two hosts to be followed at once, and an unsampled step simply falls back on its counts.

## What the deletion gains by itself

From 5cad2234 to 9f50460b's tree. `bench pipeline --services 300 --hosts 100 --rate 150000 --seconds 75 --sites 1` ran old then new, on five shared cores for seed 11 and three busy ones for the others. So only the bytes are sure. That feed carried no traces, which add bytes of their own.

| seed | terabytes a day | at the end | collectors' cores | controllers' | detectors' | mean round | `depends` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | 0.384 to 0.311 | 0.434 to 0.316 | 0.24 to 0.20 | 0.26 to 0.21 | 0.28 to 0.24 | 82 to 20 ms | 37 to 35 |
| 12 | 0.438 to 0.357 | 0.470 to 0.339 | 0.20 to 0.24 | 0.21 to 0.19 | 0.26 to 0.20 | 92 to 87 ms | 33 to 31 |
| 13 | 0.403 to 0.326 | 0.414 to 0.289 | 0.19 to 0.17 | 0.20 to 0.17 | 0.23 to 0.22 | 69 to 23 ms | 35 to 39 |

It deleted 6,886 lines of the product and added 1,656, of which the new gains are about 1,200. The simulator lost 330 lines, and the tests 1,440.
In the simulated mesh, `depends` went from 66 edges to 69, and `calls` from 295 to 300. After two and three minutes the new run was behind on due calls, with 56% and 64% against 64% and 75%, and it was level by ten. That is one seed, and its hosts rested for half of the time.
The simulation took 151 CPU seconds in place of 226.

## The upgrade

`ripplemesh run --upgrade-from` took the 24-service mesh from 0.5.0 to b2bd02f5, once. It lost none of 43 edges, and the collectors held 99.1% of the connections, with 22 incomplete spans.
The same restarts from 0.5.0 to 0.5.0 gave 99.1% and 21, so the new release adds no loss.

## What the interval needed

Published edges are mostly strong and direct, so the rules were also scored on all 366 true pairs of the simulated mesh, after 900 s, proved or not.

| step | median error | median width | upper ends that missed |
| --- | --- | --- | --- |
| A call without a trace may be any client's | 13.7% | 6.9 | 1 |
| It may only be for a request that was open all through it, and frequent calls count as shared only if evenly spaced | 8.6% | 4.3 | 4 |
| Requests are counted without the turns of their handshakes | 6.1% | 4.3 | 0 |

The first rule had hidden the bug that the third mended. Ignoring both untraced and shared calls gave a width of 2.2, and 22 misses.

What is left of the width, by switching each allowance off alone:

| allowance left out | all pairs | indirect ones |
| --- | --- | --- |
| None | 4.3 | 10.6 |
| A quicker call beside a slower one counts in full | 2.4 | 5.2 |
| The followed requests are those of their client that make the most calls | not comparable | 5.2 |
| Shared calls | 4.0 | 10.0 |
| Handshakes as queries | 4.2 | 10.3 |
| All of them, and sampling error | 0.8, with 48 misses | 1.1 |

The largest was kept on purpose. A quicker call passes on nothing of 2.5 ms, but all of a large delay, and operators read the upper end for large delays.

Two of those runs came out wider with an allowance off. In a cycle of services, the worst case fed on itself by a tenth in each pass, so the passes ran out and every way counted as hidden. Passes now end two after the estimate has settled.

## The result

On a mesh that no rule was fitted to, `--services 150 --hosts 56 --rate 35000 --seed 90817` for 1,800 s at fc963f08, 254 edges had a median error of 2.9% and a median width of 1.33. All 254 intervals held.
The width will grow with recall, since the pairs that are proved last are the indirect ones.

The shop has no true gains to score against. In a replay of five minutes of its records, the median width was 1.2 times the estimate, over 49 edges.

## Wrong guesses

- **The agent's own connections hid every way.** They are calls of an unknown owner to a server outside the catalog, which may be a balancer. On real processes nearly every upper end was therefore all of the dependency's requests, and the shop's median width was 3.8. A connection that carries no message now leads nowhere. The simulator has no such connections.
- **An upper end may be stored lazily.** It was stored again only after a rise by half, and so missed the gain once a queue had been measured. It now follows a rise of a twentieth.
- **A gain near 0 means that the wait has ended.** That removed a true edge whose call had become rare, and one whose only waiting requests took 7 s and so were in no sample. Removal now compares the awaited calls with those that are made, and a call whose answer lies beyond the window counts as awaited.
- **A call that ends just before a linked one is its parallel sibling.** One that nobody waits for looks the same, and kept an ended edge. It now counts only if it is sometimes the slower.
- **Links could count the requests that share a call.** A thread that another request wakes looks like the handover of a lock, so sharing is still judged by timing.

## What was given up

- Nothing measures any more whether a delay really arrives, beyond the proof. A commit that swallows or doubles a hold goes unseen.
- 0.5.0 took every other client of a callee for a worker, and every open request for a sharer of a rare call. That made most of its width. Both now need a sign, and the manual lists them as assumptions.
- No new map has `gain_bounds`. The limit on how many pulses could pile up on one request went with them.

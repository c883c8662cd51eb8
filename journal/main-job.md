# The main job, and what was built around it

The job is the share of true `calls` edges in the map after a day, with under 1 false claim in 10,000. Two things
followed from taking that literally.

**Attribution is the product, not detection.** The first engine found ripples easily: on a 400-service mesh it had
hundreds of nats of evidence for pairs that it could not publish. Every later gain came from finding another way to
show whose call it was, and every false claim came from a hole in one of those ways.

**The engine has no I/O.** `HostAnalyzer::Analyze` and `Mapper::Absorb`/`Round` were fixed as interfaces before
anything else, with opaque messages between them. The cluster and the simulator were built against those headers
while the engine was still being designed, and nothing in either had to change when the engine later gained
`reaches`, four more kinds of evidence and a different summary. One field was added to the input (`reply_held`).

## Where this departs from the first design

| first design | built | why |
| --- | --- | --- |
| detectors are pure functions of a span and a pinned model | an analyzer keeps its host's model in memory | The model is about 80 steps × 35 channels of histograms for each host. Shipping it would cost more than the records. Scores are stored, so statistics can still be computed again; a lost model costs a minute |
| a hot host is split by time and channel | a host has one detector, and hot services are sampled | A trace needs all of a host's channels. Measured: no detector over 1.23× the mean |
| evidence is a set keyed by piece | tallies, and a last-counted span for each host | The same guarantee in a few hundred bytes for each question |
| clock offsets are fitted between hosts | no clocks are compared | See [one-clock.md](one-clock.md) |
| gates and pulses | single requests | See [the-test.md](the-test.md) |
| a conflict graph, coloured into slots | everything at once | See [scheduling.md](scheduling.md) |

## The figures that 0.2.0 published

These are for the old engine, sensor and generator.

These are simulated, on seeds that the engine was not tuned on, with the default false rate, at commit 1cabc80 unless another is named.
A `calls` edge is **due** when its caller can be marked and makes 100 calls a minute.

Real processes with cores to spare come within about 5 points of the simulator (simulator.md).
They do far worse on saturated cores (real-stack.md) and on machines whose timing jitters (real-machines.md).

### False claims

Every version of every run, for 32 meshes from `generate --services 400 --hosts 150 --rate 100000` with seeds 8300 to 8331, simulated for 900 s each.
`tools/pool_false_claims.py` makes such a table.

| kind | false of published |
| --- | --- |
| `calls` | 0 of 34,883 |
| `reaches` | 0 of 42,686 |
| `precedes` | 0 of 13,952 |
| decoys, in the last maps | 0 of 1,609,612 planted |

At 95% confidence the `calls` rate is under 0.9 in 10,000. **That is shown only for these 15 minutes.** Small leaks take hours to reach a
threshold, and long runs have too few claims to measure the rate.

| mesh | run | false claims |
| --- | --- | --- |
| 4,000 services, seed 8700 | an hour | 0 of 15,508 `calls`, and 0 of 26,397 others |
| 400 services, seed 8701 | a day | 0 of 1,468 `calls`, and 0 of 3,686 others |
| 30 meshes of `meshes/source/pooled_mesh.py`, seeds 8900 to 8929 | an hour | 0 of 14,283 `calls`, and 0 of 24,062 others |
| 30 meshes of `meshes/source/random_traps.py`, seeds 9000 to 9029 | 2 hours | **2 of 9,143 `calls`, and 1 of 13,410 others.** These are built to fool it |
| `meshes/traps.json`, `hard-traps.json` and `long-traps.json` | a day | 0 of 471 |
| | an hour, seeds 9100 to 9114 | **1 of 2,936 `calls`**, with its `reaches`. 0 of 4,095 others |
| `meshes/traps.json` | real processes, 10 minutes, commit 689f5e1 | 0 of 268 |
| `meshes/no-dependencies.json` | 30 minutes | nothing published |
| 200 services, `--placebo` | 30 minutes | nothing published |

### Calls that come and go

| mesh | run | new calls found | vanished calls removed | true edges removed |
| --- | --- | --- | --- | --- |
| `meshes/churn.json`, commit 47e8df6 | a week | 6 of 6, within 145 s | 6 of 6: four within 40 minutes, and two that passed to a neighbour after 89 and 103 | 0 |
| 80 services, `generate --churn 0.3`, commit 992cb97, seeds 921 and 922, which removal was tuned on | 20 hours | 100 of 162, due or not | 44 of 72 | 0 |

On six more seeds, a call that passed to a neighbour went after 38 to 147 minutes. The journal says which vanished calls stay.

### Recall

| mesh | time | due `calls` | all `calls` | `reaches` | `precedes` |
| --- | --- | --- | --- | --- | --- |
| the 32 meshes above, mean | 15 minutes | 82.7% (74% to 90%) | 55.2% | 24.9% | 1.1% |
| 4,000 services, 2 million connections a second; seed 8700 | 1 minute | 31.9% | 22.6% | 7.2% | 0.1% |
| | 5 minutes | 67.3% | 49.5% | 16.2% | 0.4% |
| | 15 minutes | 77.9% | 60.6% | 21.5% | 0.6% |
| | 1 hour | 83.4% | 69.3% | 27.9% | 0.9% |
| 400 services, 100,000 a second; seed 8701 | 15 minutes | 84.9% | 55.0% | 22.1% | 1.2% |
| | 1 hour | 90.5% | 65.2% | 32.6% | 1.9% |
| | 1 day | 92.6% | 73.5% | 42.2% | 2.6% |

The largest part of the due edges left is calls that a pooled neighbour could have made (statistics.md). About 7% to 10% of all edges are made
only over pools or in pooled requests, and can't be found.

### Beside the baselines

One mesh of 200 services on 75 hosts at 25,000 connections a second, seed 63, commit 689f5e1, from `tools/compare_methods.py`.
Each baseline has the best setting and threshold that give under 1 false claim in 10,000, chosen in hindsight.

| due `calls` edges | 1 minute | 5 minutes | 15 minutes | 1 hour | precision at Ripplemap's recall, 1 hour |
| --- | --- | --- | --- | --- | --- |
| **Ripplemap** | 30.5% | 67.4% | 83.7% | 91.0% | 100% |
| `windows` | 8.7% | 7.3% | 9.6% | 7.6% | 13% |
| `orion` | 9.6% | 4.1% | 6.1% | 0.9% | 40% |
| `nsdminer` | 0% | 0% | 0% | 0% | 56% |
| `placement` | 0.6% | 1.2% | 0.9% | 0.9% | 34% |
| `windows`, attributed for free | 11.3% | 20.9% | 30.8% | 41.6% | |


### Clocks

Due `calls` edges after an hour, on 200 services and 75 hosts at 25,000 connections a second, as the mean of seeds 8520 and 8521 at commit 47e8df6:

| record clocks | recall |
| --- | --- |
| exact | 86.7% |
| ±2 ms, drifting up to 50 ppm | 87.2% |
| ±50 ms, drifting and jumping | 86.7% |
| ticking in milliseconds | 73.8% |

With millisecond ticks a door and a call often share a tick, and the door must then be taken to have opened first.

### Holds

The full-size hour had 89 million holds in 7.2 billion connections. Of users' requests, 7.2% were held once and 2.2% more than once.
The day on 400 services had 39 million holds. They fall as the map settles:

| time | share of the 2% budget |
| --- | --- |
| 10 to 15 minutes | 79% |
| 2 to 4 hours | 21% |
| 8 to 12 hours | 12% |
| 12 to 24 hours, in which every edge is tested again | 23% |

# What 0.3.0's figures were measured on, and what they miss

The long runs take longer than the last changes did, so the figures in [results.md](../docs/results.md) come from several builds.

| runs | build | what came later |
| --- | --- | --- |
| 1,000 machines | baa0106 | relays, the second market, probes, routes, holds that end early, and stored changes |
| 30 machines | 63c7bbe | the mends to chains and races, and all below |
| seeds 9301 and 9305, and so the day | about 4a2ac7b | calls first for half an hour, less learning, no probes in a crowd, and all below |
| full size | 2e8483d | all below |
| seeds 9401 and 9403, and the runs of 6 hours | fc968f7 | the two changes under "A false call from softflowd's records" |
| `connections` | the final engine | |

Seed 9301 was stopped after 4 simulated hours, at 98.0 / 88.2%, with 35.5% of its waits. A day of 400 services would have taken over three hours.

## Against the floors

Due / all calls, for services with an owner of their own.

| | floor | measured | verdict |
| --- | --- | --- | --- |
| 15 minutes, full size at a fifth of the rate, all services | 92 / 70% | 94.8 to 96.5 / 73.3 to 75.9% | met |
| 1 hour | 96 / 80% | 99.1 / 88.3% and 97.8 / 82.2% on 400 services | not shown at full size |
| 1 day | 98 / 93% | 99.6 / 92.8% on 100 services | **missed** by 0.2 points, and too small |
| `waits` after a day | 50% | 50.5% | met on that mesh |
| `reaches` after a day | 60% | 49.4% | **missed** |
| a settled map's budget | under 10% | 10.4% in hours 8 to 12, and 15.2% with the retests | **missed** |

Before [relays](quiet-services.md), four other 100-service meshes, at lower rates, had 83 to 93% of their calls after a day.

## A false call from softflowd's records

The test that maps real processes from softflowd's exports published a false `calls` in 2 of 11 runs. The first guess was the race: weighing outputs by how often their lag wins had hidden the losers from the check
for unrecorded doors. That was true, and is mended, but the false call came again. Printing each claim's parts showed that nearly all of the evidence came from [routes](routes.md).

A route's evidence grows with the races that it wins, and each win stands for up to 32 that unrelated doors stopped. On that host nearly every race was stopped, so a few doors that the exporter missed could pass for a
route that always wins. That explanation fits the parts, but no false run was caught with them printed. Routes are now off with `connections`, which took the unpooled mesh of seed 9402 from 58 / 37% to 41 / 26% after an hour. The simulator loses no record, so it could never have shown this.

Eight copies of that test at once proved almost nothing. They use the same addresses, so they probably advance one shared counter of client ports. A port then comes round within seconds, softflowd merges two
connections into one long flow, and that looks like a pool.

The false `waits` of seed 9403 came from a shared process, after 2,430 s. It is not traced, and that seed was not run again after the mend to the race.

## Against 0.2.0

The first 0.3.0 engine and a0a1b8f simulated a 200-service mesh with health checks beside its pools, in turn, on 32 otherwise idle cores, with seeds 860411 to 860413. It is one of the meshes that had fooled 0.2.0.

| | a0a1b8f | ea1ed29 |
| --- | --- | --- |
| due calls at 60 s | 12.9, 13.3, 13.7% | 57.6, 55.0, 52.4% |
| at 120 s | 28.2, 27.8, 28.6% | 76.2, 77.7, 72.8% |
| at 300 s | 50.0, 47.2, 48.4% | 92.4, 92.9, 91.9% |
| at 900 s | 72.6, 71.4, 74.2% | 97.4, 97.6, 97.4% |
| all calls at 900 s | 23.1, 23.0, 24.0% | 57.4, 57.7, 57.3% |
| false `calls` | 10 of 222, 5 of 216, 3 of 223 | 0 of 526, 529 and 525 |
| wall time | 4.04, 3.96, 3.51 s | 4.96, 5.04, 4.72 s |

The new engine passes 0.2.0's 15 minutes within 120 to 180 s, or 5 to 7.5 times sooner, and takes a quarter more time to simulate. [A later build](against-first-map.md) did the same. `first-map` (82279a9) was not run again.

## What each part gains

Due calls at 15 minutes, on pooled meshes of 120 to 400 services. The seeds differ from row to row.

| records | engine | due calls |
| --- | --- | --- |
| connections | 0.2.0's, on an independent pooled mesh | 3% |
| connections, with only a tenth of the links pooled | new | 1% |
| requests | new, with attribution | 49 to 64% |
| perfect records, and each service alone on a host | 0.2.0's, on another mesh | 85% |
| requests and owners | new | 96 to 99% |
| requests and owners | none: a passive list by owner | 100%, with no evidence and no `waits` |

So request records give about 55 points and owners about 40. The new test gives about 12 over the old one on records as good, and all of the `waits`.

## Size

Without its tests, the engine has about 8,900 lines, against 11,300, and the aim was half. It had 6,800 before relays, routes and stored changes were added.

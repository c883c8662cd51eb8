# What 0.3.0's figures were measured on, and what they miss

The engine changed while it was being measured, and the runs take longer than the changes did. So **none of the figures in [results.md](../docs/results.md) is from the final commit.**

| runs | build | what came later |
| --- | --- | --- |
| 400 services, seed 7001 | bf66e98 | attribution, chains, and all below |
| the four days, and 1,000 machines | baa0106 | five mends for false claims, one of which cost 0.6 points of all calls; and all below |
| full size, and against 0.2.0 | ea1ed29 | the last of those mends, and the second design for `connections` |
| seed 7201 | 65fca38 | the same |
| 30 machines | c77566f, nearly | attribution and chains |

Seed 7001 was stopped after 4 simulated hours, at 99.4 / 87.9% with 10% of the budget in use. A day of it would have taken over three hours on the machine as it was loaded.

## Against the floors

Due / all calls, for services with an owner of their own.

| | floor | measured | verdict |
| --- | --- | --- | --- |
| 15 minutes, full size at a fifth of the rate | 92 / 70% | 97.5 and 97.9% due; 75 and 72% of all services' calls | met |
| 1 hour | 96 / 80% | 99.2 / 83.5% on one 400-service mesh; 98.4 / 76% at full size after 30 minutes | not shown at full size |
| 1 day | 98 / 93% | 99.5 to 100 / 83 to 93% on four 100-service meshes | **missed** on three of four |
| `waits` after a day | 50% | 46 to 50% | **missed** |
| `reaches` after a day | 60% | 45 to 52% | **missed** |
| a settled map's budget | under 10% | 7 to 13% in hours 4 to 12, and 11 to 16% with the retests | **missed** |

[one-plain-test.md](one-plain-test.md#what-is-still-missing) has the causes. One more idea was tried late. A service's weak tests on its own requests use up the same clients' 2% that its quiet callers need for held replies, so
they were limited to 1%. After 4 hours that gave 79.7 and 76.4% of all calls on seeds 7101 and 7104, against 79.0 and 76.4% without. It was left out.

## Against 0.2.0

Both commits simulated a 200-service mesh with health checks beside its pools, in turn, on 32 otherwise idle cores, with seeds 860411 to 860413. It is one of the meshes that had fooled 0.2.0.

| | a0a1b8f | ea1ed29 |
| --- | --- | --- |
| due calls at 60 s | 12.9, 13.3, 13.7% | 57.6, 55.0, 52.4% |
| at 120 s | 28.2, 27.8, 28.6% | 76.2, 77.7, 72.8% |
| at 300 s | 50.0, 47.2, 48.4% | 92.4, 92.9, 91.9% |
| at 900 s | 72.6, 71.4, 74.2% | 97.4, 97.6, 97.4% |
| all calls at 900 s | 23.1, 23.0, 24.0% | 57.4, 57.7, 57.3% |
| false `calls` | 10 of 222, 5 of 216, 3 of 223 | 0 of 526, 529 and 525 |
| wall time | 4.04, 3.96, 3.51 s | 4.96, 5.04, 4.72 s |

The new engine passes 0.2.0's 15 minutes within 120 to 180 s, or 5 to 7.5 times sooner, and takes a quarter more time to simulate. `first-map` (82279a9) was not run again.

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

Without its tests, the engine has about 6,800 lines and 130 named constants, against 11,300 and 308. The aim was a half and a quarter. The core is 1,400 lines.

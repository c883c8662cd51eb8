# Against the first version

Did the work on the engine after the tag `first-map` (82279a9) help on fresh meshes? We compared the tag with a95c445.
On the same 32 meshes, due recall at 900 s rose from 61.4% to 69.1%, and false `calls` fell from 12 to 3. On 16 more, which only
a95c445 finished, it made 4 false `calls`. Neither version is free of decoys.

## Method

Both commits were built with `scripts/build ripplemesh` on an otherwise idle virtual machine with 32 AMD EPYC cores, and took turns.
A run is 16 seeds at once, each as follows. The figures come from `summary.json`, pooled over a run's edges.

```sh
ripplemesh generate --services 400 --hosts 150 --rate 100000 --seed $S > $S.json
ripplemesh simulate $S.json --seconds 900 --seed $S --threads 2 --out $S
```

The generator and the scorer are the same in both commits. The simulator's own code changed, so wall time measures more than the engine.
We allowed a run 420 s, which was too little: `first-map` did not finish seeds 1001-1016, and has no figures for them.

## Recall

Due `calls` found, in percent, with the worst and the best mesh in brackets:

| seeds | version | 30 s | 60 s | 180 s | 300 s | 600 s | 900 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1001-1016 | a95c445 | 4.7 | 21.3 (17.7-26.6) | 47.1 (41.3-55.3) | 56.1 (49.5-63.5) | 67.1 (61.2-74.4) | 71.5 (65.9-79.1) |
| 1017-1032 | first-map | 4.6 | 17.6 (14.4-20.3) | 37.8 (32.4-47.2) | 45.6 (40.0-54.6) | 55.8 (48.7-64.0) | 60.4 (53.4-68.2) |
| 1017-1032 | a95c445 | 4.2 | 20.0 (17.3-22.9) | 45.1 (41.1-53.0) | 53.8 (47.5-61.4) | 64.2 (56.4-71.6) | 68.3 (59.7-74.7) |
| 1033-1048 | first-map | 4.0 | 17.2 (13.8-21.5) | 39.9 (34.1-44.3) | 48.1 (40.6-53.0) | 58.2 (50.2-62.9) | 62.5 (54.3-66.9) |
| 1033-1048 | a95c445 | 3.6 | 19.7 (15.8-23.7) | 47.6 (42.9-52.7) | 56.2 (50.4-60.3) | 66.0 (59.8-70.7) | 69.8 (62.6-73.3) |

All true edges found, in percent, at 60, 180, 300, 600 and 900 s:

| seeds | version | `calls` | `reaches` | `precedes` |
| --- | --- | --- | --- | --- |
| 1001-1016 | a95c445 | 12.2, 27.3, 33.0, 40.7, 44.7 | 4.6, 11.2, 14.2, 19.0, 22.0 | 0.14, 0.62, 0.86, 1.21, 1.41 |
| 1017-1032 | first-map | 9.9, 21.4, 26.0, 32.6, 36.3 | 3.7, 8.0, 9.7, 12.1, 13.5 | 0.12, 0.49, 0.68, 0.93, 1.11 |
| 1017-1032 | a95c445 | 11.2, 25.7, 31.1, 38.7, 42.6 | 4.3, 10.5, 13.5, 18.0, 20.7 | 0.12, 0.56, 0.78, 1.08, 1.27 |
| 1033-1048 | first-map | 9.8, 23.0, 27.9, 34.4, 37.8 | 3.7, 8.7, 10.6, 13.1, 14.4 | 0.13, 0.60, 0.80, 1.10, 1.29 |
| 1033-1048 | a95c445 | 11.3, 27.6, 33.0, 40.2, 43.8 | 4.4, 11.6, 14.7, 19.6, 22.5 | 0.15, 0.68, 0.91, 1.24, 1.42 |

Simulated time to the same due recall, on seeds 1017-1048. The times of a95c445 are interpolated linearly between checkpoints:

| due recall | first-map | a95c445 | sooner by |
| --- | --- | --- | --- |
| 38.9% | 180 s | about 130 s | 1.4x |
| 46.8% | 300 s | about 190 s | 1.6x |
| 57.0% | 600 s | about 360 s | 1.7x |
| 61.4% | 900 s | about 490 s | 1.8x |

## False claims and cost

False claims are of those published in any version of the map. Decoys are those in the last map, of those planted.
"Held again" is the share of user requests held more than once, with the worst mesh in brackets.

| seeds | version | false `calls` | false `reaches` | false `precedes` | decoys | held again | wall time | CPU time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1001-1016 | first-map | | | | | | stopped at 420 s | 4,329 s by then |
| 1001-1016 | a95c445 | 4 of 14,038 | 3 of 18,620 | 0 of 8,224 | 4 of 756,941 | 2.7% (9.3%) | 134 s | 3,001 s |
| 1017-1032 | first-map | 6 of 11,405 | 1 of 11,405 | 1 of 7,246 | 6 of 818,779 | 1.7% (6.3%) | 375 s | 4,345 s |
| 1017-1032 | a95c445 | 1 of 13,386 | 0 of 17,466 | 0 of 8,226 | 1 of 818,779 | 2.0% (7.0%) | 161 s | 2,969 s |
| 1033-1048 | first-map | 6 of 11,923 | 1 of 11,923 | 0 of 7,623 | 6 of 763,363 | 1.9% (6.1%) | 406 s | 4,009 s |
| 1033-1048 | a95c445 | 2 of 13,826 | 0 of 18,642 | 0 of 8,442 | 2 of 763,363 | 2.1% (7.4%) | 146 s | 3,212 s |

A run lasts as long as its slowest mesh. The mean mesh took 197-214 s with `first-map` and 125-135 s with a95c445.

The false claims of a95c445, all still in the map at 900 s:

| seed | published at | claim | the truth |
| --- | --- | --- | --- |
| 1012 | 800 s | t19-s301 calls t22-s356 | reaches |
| 1014 | 225 s | t1-s30 calls and reaches t1-s18, t15-s215 and t20-s323 | precedes |
| 1018 | 75 s | t16-s303 calls t11-s211 | reaches |
| 1036 | 470 s | t6-s122 calls t8-s151 | reaches and precedes |
| 1043 | 160 s | t20-s351 calls t20-s375 | reaches |

In every false `calls` claim of either version, the two services have a real tie and a neighbour of the supposed caller calls the target.
That points to a real effect credited to the wrong service, not to chance.

## What got worse

- At 30 s, a95c445 is 0.4 points behind.
- It uses more of the delay budget (81-83% against 74-77%), and holds more user requests more than once. Some of its gain may come from that.
- Its false claims come earlier: six of its seven false `calls` by 470 s, against two of twelve.

## 0.3.0 with probes, against 0.2.0 and the passive list

These are single runs, side by side, of "Trace no call that is made in a crowd of requests" and a0a1b8f. The mesh has 200 services with health checks beside their pools, and the seed is 1461. `first-map` was not run.

| due / all calls | 60 s | 120 s | 300 s | 900 s | false `calls` |
| --- | --- | --- | --- | --- | --- |
| 0.2.0 | 14 / 4% | 26 / 7% | 46 / 13% | 71 / 23% | 7 of 219 |
| 0.3.0 | 53 / 22% | 73 / 32% | 91 / 45% | 98 / 59% | 0 of 538 |
| the passive list by owner, which has no evidence and no `waits` | 100 / 92% | 100 / 94% | 100 / 96% | 100 / 98% | 0 of 902 |

So 0.3.0 passes 0.2.0's 15 minutes within 120 s, or 7.5 times sooner.

## 0.6.0 after a simulated day

A day of the usual mesh would take each build over six hours of a core, so these are smaller: `generate --services 120 --hosts 45 --rate 10000 --seed 60112`, once each.
Each build ran its own simulator, and only 0.6.0's has pools' ports, mixed sizes and links between threads. Its stalls were off unless a row says otherwise. Its build was 0efee140.

`first-map` can't read today's meshes, so the first table uses the mesh that it generates. That has 532 calls, and a tenth of its requests are pooled.

| share of all `calls` | 15 minutes | an hour | 12 hours | a day | `waits` after a day | strong `depends`, after 15 minutes and a day | holds in the day |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `first-map` | 20.3% | 26.9% | 36.1% | 39.3% | | | 5.9 million |
| 0.5.0 | 58.5% | 74.1% | 88.3% | **91.9%** | 32.9% | 45.9%, 80.4% | 10.0 million |
| 0.6.0 | 55.6% | 68.6% | 85.2% | **88.0%** | 48.4% | 58.2%, 79.9% | 1.0 million |

The second uses today's generator, with 85% of links pooled. We stopped these after 12 hours for lack of CPU.

| share of all `calls` | 15 minutes | an hour | 12 hours | strong `depends`, after an hour and 12 |
| --- | --- | --- | --- | --- |
| 0.5.0 | 47.5% | 64.2% | 74.7% | 38.0%, 49.7% |
| 0.6.0 | 48.4% | 62.6% | 73.0% | 43.6%, 57.5% |
| 0.6.0 with stalls | 46.9% | 61.5% | 71.6% | 43.6%, 57.0% |

**So the main number fell, by two to four points.** Both releases prove over 99% of the due calls, and the loss is among the rare ones. 0.6.0 uses 5% of the budget, where 0.5.0 used 52%, over half of that on pulses.
Two changes are the likely causes, and we did not run them apart: [dear wishes are capped](pricing-marks.md), and no proof is lent between connections. The next thing to try is to lift the cap on hosts that have had no overrun.
In the first table, `first-map` made one false claim, a `precedes`, and the others none.

An hour of `generate --services 400 --hosts 150 --rate 100000 --seed 60113` on 45e8a4db, with stalls, proved 1,241 calls (66%) and 298 of 457 strong `depends` (65%). None of 3,157 `calls`, `waits` and `depends` was false.
Of 779 gains, 772 lay in their intervals, whose median width was 1.65 times the gain. An hour of the second mesh above under `--placebo` made no claim. The count of 30,000 claims of each kind was not repeated.

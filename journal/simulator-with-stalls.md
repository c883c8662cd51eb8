# The simulator's hosts stall by default

## The problem

On one mesh of 80 services, the simulator proved 71 `depends` in ten minutes. Real processes proved 62 when the machine was calm, and 40 when it stalled.
Tracing that gap found four things that the simulator lacked: stalls, the governor's answer to them, pools' ports, and requests of several sizes. Recall had been tuned without any of them.

## What was built

- **The governor** is the agent's own class, with a probe in each of its periods. An earlier experiment copied only its rests, at a fixed chance of an overrun. That left out the thinned trials, and would not have followed changes to the governor.
- **Stalls** are those of [the yardstick](yardstick.md), drawn apart for each release and probe. So a hold may begin in a stall, which gives 1.7 overruns in 1,000 where the yardstick has about 1. Two holds never share a stall, and processes don't stall. The real runs had shown little loss there: 74% of traces were prompt under stalls, and 76% without.
- **A pool** lends the connection that came back last. That costs two more events for each pooled call, which did not show in the CPU time. Each region keeps its own callers' pools, so the map is still the same on any number of threads.
- **Sizes** differ by caller at half of the services. The half is a guess: an HTTP server's requests all fall in the longest class, and a cache's don't. An experiment that spread every caller over five sizes had cost 14% of `depends`, which is an upper bound.

Benchmarks of records keep the old traffic, so that their figures stay comparable. Their pooled calls therefore still have fresh ports.

## What each costs

The engine is 0.5.0's. With all four left out, the small mesh gives the same counts as 0.5.0's simulator on all three seeds. No run had a false claim.

```sh
ripplemesh generate --services 80 --hosts 12 --rate 4000 --seed 103 --clock-offset-ms 0 --clock-drift-ppm 0 --clock-jump-ms 0 > small.json
ripplemesh generate --services 120 --hosts 45 --rate 30000 --seed 7203 > large.json
ripplemesh simulate small.json --seconds 600 --seed 1 --out run --no-stalls --no-governor --no-pool-ports --no-mixed-sizes
```

The small mesh ran for 600 s on seeds 1 to 3, and the large one for 1,200 s on seed 1. Differences of four are noise.

| With only | Small: due calls | `waits` | `depends` | Overruns | At rest | Large: due calls | `waits` | `depends` | Overruns | At rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing | 101, 105, 100 | 34, 36, 38 | 71, 68, 72 | 0 | 0 | 299 | 100 | 208 | 0 | 0 |
| The governor | the same | the same | the same | 0 | 0 | not run | | | | |
| Stalls | 100, 104, 100 | 35, 37, 36 | 74, 75, 69 | 29 to 33 | 0 | 299 | 101 | 206 | 297 | 0 |
| Both of those | 98, 95, 94 | 31, 32, 30 | 59, 54, 49 | 18 to 25 | 17 to 30% | 296 | 80 | 150 | 116 | 36% |
| Pools' ports | 103, 105, 101 | 36, 34, 36 | 69, 64, 66 | 0 | 0 | 297 | 94 | 197 | 0 | 0 |
| Mixed sizes | 104, 105, 101 | 35, 37, 35 | 70, 68, 64 | 0 | 0 | 298 | 98 | 207 | 0 | 0 |
| All four, the default | 98, 96, 96 | 30, 29, 29 | 46, 42, 51 | 18 | 14 to 19% | 296 | 73 | 136 | 115 | 39% |
| *Real processes, stalling* | 88 | 31 | 40 | 18 | 20% | | | | | |

Neither stalls nor the governor cost anything alone. Together they cost a quarter of `depends`, and pools' ports another 5%.
Only the share of holds that overrun was fitted to the real run, so its time at rest and its proofs are a check. The simulator is still somewhat kinder: it made 12,500 to 13,500 holds, where the real run made 10,500.

The simulator also runs the bank's mesh file, and proves 37 to 41 `depends` in 20 minutes, with or without all four. That is far above [the real bank](yardstick.md).
The file makes Unix sockets look like TCP, a consumer like a server, and each runtime as quick as the simulator's processes. So the simulator is no substitute for the real estate.

## Tests

Three of the 81 closed-loop tests fell under their floors, and none met a false claim. No floor was lowered. The demo's median of `waits` was 13 of 20 for 14, with or without stalls, and the traps of waits lost one wait.
Those two now ask for the old hosts. The generated mesh reaches its floors without stalls, and runs again with them for false claims.

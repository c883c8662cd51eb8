# Measuring 0.3.1

What the fixes of 0.3.1 cost, against 0.3.0 (b819424). Each bug's own cost in recall is in its file in `bugs/`. One fix was [undone for its cost](#the-fix-that-was-undone).

## Recall and false claims

The simulated recall in `docs/results.md`, and its false claims with `owners`, are of a5d30be. The recall table's meshes were simulated with seed 1.
The 460 hours had seeds 60000 to 60459, each given to both `generate` and `simulate`.
Simulated with their own seeds, the three 15-minute rows gave 83.3 / 59.7% and 12.3% of waits, 10.7 / 6.5% and 0.4%, and 4.2 / 2.1%. No claim was false.

The engine in 25680e0 had no false claim among 30,051 calls and 7,587 waits with `owners`, on seed 9403 and meshes of 400 services. Those runs gave each seed to both `generate` and `simulate`, but for 9403, which was simulated with seed 1. They were all that ended in the time that we had:

| sensor | seeds |
| --- | --- |
| `owners` | 7301, 7303 to 7307, 7309, 7310, 7312, 7313, 7315 to 7319, 7321, 7322, 7324, 7325, 7327 and 7328 |
| `requests` | 7302, 7308, 7314 and 7326 |
| `connections` | 7323 |

Another 1,020 runs of 15 minutes had seeds 40000 to 41019, given to both commands, and the engine of b2e19f48. The first 1,000 gave 29,787 waits, so we added 20, for 139,301 calls and 30,364 waits. None was false. That engine still had a proof of late calls that a tester then
fooled on real processes, so a clean simulation says nothing of scenes that it lacks.

Before them, 136 runs with 18,901 calls and 3,975 waits, none false, had seeds 30000 to 30067 and 31000 to 31067, given to both commands. Their engine had the checks for [polling loops](bugs/timer-woken-by-a-reply.md), but not yet those for [a worker that is freed with no answer](bugs/blocked-worker-gets-neighbours-call.md).
A second of CPU proves about four waits, whatever the mesh's size.

Seed 7311, with `connections`, ran under a rule that was then dropped, and is left out.

## Collectors

`ripplemesh bench ingest`, alternately, three runs each, on a machine that ran nothing else. The new build was 509d1ac.

| | 0.3.0 | new |
| --- | --- | --- |
| Flat out, million records a second | 108, 140, 145 | 133, 142, 140 |
| Slowest 1% of acknowledgements, ms | 34.7, 35.7, 36.3 | 36.0, 36.5, 37.3 |

## The whole cluster

`bench pipeline` and `bench rounds`, alternately, three runs each, against b4faedd. Only the medians were kept. Three benchmarks shared the machine, so small differences mean nothing.

| | 0.3.0 | new |
| --- | --- | --- |
| Cores for all roles | 8.69 | 7.89 |
| Detectors' cores | 5.77 | 5.16 |
| Controllers' cores | 0.245 | 0.286 |
| Detectors' worst lag, s | 7.5 | 11.5 |
| Slowest 1% of acknowledgements, ms | 508 | 1,259 |
| A round, on average, s | 0.553 | 0.461, with 7% fewer edges |

At 44bcef9, again alternately, on a machine that ran nothing else. Each run drew its own traffic, and 0.3.0's first was overloaded.

| | 0.3.0 | new |
| --- | --- | --- |
| `ingest` flat out, million records a second | 102, 135, 148 | 142, 152, 152 |
| `ingest`, slowest 1% of acknowledgements, ms | 35.8, 35.5, 35.7 | 36.4, 35.5, 37.6 |
| `pipeline`, million records a second | 16.0, 14.0, 14.0 | 15.2, 13.9, 13.7 |
| Collectors' cores | 3.04, 1.93, 1.91 | 2.33, 2.25, 2.24 |
| Detectors' cores | 7.10, 6.09, 4.77 | 4.96, 4.24, 4.31 |
| Detectors' worst lag, s | 31.7, 16.2, 11.5 | 18.3, 12.6, 12.8 |
| Slowest 1% of acknowledgements, ms | 8,259, 127, 111 | 1,604, 1,158, 1,304 |

The slowest acknowledgements are worse in both comparisons, but only with the whole cluster at full load. We did not find out why. A reading of the changes to the path of a record found no new wait on it: the ledger, the watermark and the other small files are synced outside its locks. Only `one-kernel` is not, which is saved once, as a trial starts. The benchmark of flow exports varied too much to compare.

## The last fixes

From c273965 to b2e19f4, heartbeats began to wait for disks to sync, late records were kept, waiting exports were written to disk, and detectors did more for each span.
The builds ran alternately on a machine that ran nothing else, each with these commands in turn:

```sh
ripplemesh bench ingest --seed 1 --seconds 5 --saturate-seconds 3 --nfcapd
ripplemesh bench exports --seed 1 --spans 4
ripplemesh bench pipeline --seed 1 --cores 12 --seconds 60 --beforehand
```

| `ingest` | c273965 | b2e19f4 |
| --- | --- | --- |
| Flat out, million records a second | 105, 123, 131 | 36, 34, 110 |
| Flat out, million records a CPU second | 8.8, 14.3, 13.7 | 10.2, 8.8, 9.3 |
| Flat out, median acknowledgement, ms | 291, 253, 281 | 1,131, 1,256, 348 |
| At 9.6 million a second, cores | 1.27, 1.48, 1.47 | 1.39, 1.75, 1.37 |
| At that pace, slowest 1% of acknowledgements, ms | 36, 41, 38 | 134, 43, 36 |
| `nfcapd`, million records a CPU second | 4.2, 3.9, 4.8 | 4.2, 3.9, 4.0 |

In the two slow runs the collectors used under 4 cores, against 9 to 12 in the others, so they were waiting. We suspect the wait for disks (281b5b0), but did not time it alone, and a slow disk is not ruled out.
A later search on four shared cores found one bug that fits: [a slow disk seemed quick](bugs/slow-disk-seems-quick.md), so agents moved and sent their batches again. It did not repeat the loss of throughput, so that bug may not be all of it.
Flat out with 300 hosts, c273965 took 2.7 and 10.1 million records a second, and e6237af 8.5 and 10.5. With that bug fixed, one run each of `bench pipeline --seed 1 --services 200 --hosts 400 --rate 1.5e5` gave the collectors 0.74 cores
against c273965's 0.69, and the slowest 1% of acknowledgements 36 ms against 38.

| `exports`, offering 3.7 million records a second | c273965 | b2e19f4 |
| --- | --- | --- |
| Million records a CPU second | 1.75, 1.55, 1.81 | 1.55, 1.29, 1.70 |
| Share stored, % | 74, 69, 75 | 67, 58, 72 |
| Spans complete, % | 1.6, 0.4, 3.3 | 0.1, 0.2, 0.6 |
| `nfcapd`, million records a CPU second | 2.82, 2.77, 2.81 | 2.57, 2.74, 2.68 |

That rate overloads both builds. The new one was lower in each pair, but so was `nfcapd`, and the ranges overlap.

| `pipeline` | c273965 | b2e19f4 |
| --- | --- | --- |
| Million records a second | 14.0, 13.8, 14.2 | 13.7, 13.6 |
| Cores for all roles | 7.43, 7.77, 7.78 | 9.27, 9.83 |
| Collectors' cores | 2.55, 2.69, 2.58 | 3.53, 3.70 |
| Detectors' cores | 4.32, 4.47, 4.59 | 5.00, 5.34 |
| Controllers' cores | 0.31, 0.34, 0.33 | 0.48, 0.50 |
| Peak memory of all roles, GiB | 9.5, 9.8, 9.6 | 11.6, 11.4 |
| Slowest 1% of acknowledgements, ms | 3,115, 3,306, 1,408 | 6,791, 7,435 |
| Detectors' worst lag, s | 26.8, 9.4, 12.8 | 27.9, 26.8 |
| Reports' mean delay, s | 6.4, 8.1, 5.9 | 12.3, 12.5 |
| A round, on average, s | 0.14, 0.13, 0.12 | 0.16, 0.25 |
| Due calls proved, % | 62.9, 61.1, 61.5 | 60.8, 60.9 |
| False claims | 0, 0, 0 | 0, 0 |

We gave `pipeline` 270 s, which was too little. Five runs were killed while reading the records back, so that check never ended.
The new build's third run was killed before it printed its figures. Its last line, 55 s into the sending, had the detectors 6.0 s behind.

## From e6237af to a5d30be

The same `ingest` and `pipeline` commands, alternately, on a machine that ran nothing else. Between the two builds are the fix for [a slow disk that seemed quick](bugs/slow-disk-seems-quick.md), and the detectors' last checks.

| `ingest` | e6237af | a5d30be |
| --- | --- | --- |
| Flat out, million records a second | 111, 142, 137 | 136, 142, 133 |
| Flat out, million records a CPU second | 8.9, 16.3, 16.1 | 16.3, 16.2, 16.3 |
| Flat out, median acknowledgement, ms | 346, 283, 304 | 261, 294, 227 |
| Flat out, slowest 1% of acknowledgements, ms | 999, 691, 692 | 1,029, 675, 1,027 |
| Flat out, agents' moves to another collector | 64, 2, 0 | 6, 3, 11 |
| At 9.6 million a second, cores | 1.41, 1.48, 1.54 | 1.32, 1.32, 1.38 |
| At that pace, slowest 1% of acknowledgements, ms | 37, 37, 36 | 36, 36, 36 |
| `nfcapd`, million records a CPU second | 4.2, 4.3, 4.3 | 4.1, 4.0, 4.2 |

Neither build fell to b2e19f4's 34 million a second, so these runs don't show what caused that, or that the fix ended it.
Our limit of 60 s sent each run a SIGTERM. Each still read all its records back and printed its figures, but `nfcapd`'s part comes last and may have been cut short.

| `pipeline` | e6237af | a5d30be |
| --- | --- | --- |
| Million records a second | 13.8, 14.3, 14.3 | 14.3, 14.3, 14.3 |
| Cores for all roles | 9.30, 7.91, 8.07 | 8.32, 8.74, 9.59 |
| Collectors' cores | 3.43, 2.26, 2.31 | 2.41, 2.57, 3.09 |
| Detectors' cores | 5.13, 5.02, 5.12 | 5.23, 5.49, 5.70 |
| Controllers' cores | 0.46, 0.37, 0.37 | 0.40, 0.43, 0.51 |
| Peak memory of all roles, GiB | 11.4, 10.4, 10.4 | 10.5, 10.7, 11.2 |
| Slowest 1% of acknowledgements, ms | 4,370, 1,349, 1,470 | 1,550, 1,977, 2,747 |
| Detectors' worst lag, s | 43.3, 12.4, 31.6 | 31.6, 26.6, 23.4 |
| Detectors' lag at the end, s | 5.5, 4.5, 4.5 | 5.0, 4.6, 13.9 |
| Reports' mean delay, s | 10.5, 6.0, 5.8 | 6.1, 7.1, 10.9 |
| A round, on average, s | 0.20, 0.11, 0.09 | 0.12, 0.14, 0.20 |
| Due calls proved, % | 61.5, 62.7, 63.0 | 61.4, 61.3, 61.0 |
| False claims | 0, 0, 0 | 0, 0, 0 |

The detectors' CPU is clear of the noise, 7% more by the medians, and about a point fewer of the due calls are proved. The other medians of cost are mostly worse too, but their ranges overlap.
To save time we ended each run once it had printed its figures, so its records were not read back. `bench rounds`, `bench exports` and `agent_bench packets` were not run on these builds.
The changelog sets these runs against 0.3.0's two that were not overloaded, in [The whole cluster](#the-whole-cluster), which ran at another time and with other seeds.

## The agent

`agent_bench packets`, alternately, on a loaded machine, since the quiet one can't load BPF. Nanoseconds for each packet:

| | 0.3.0 | new |
| --- | --- | --- |
| Request | 953, 936, 747 | 1,006, 882, 989 |
| Reply | 429, 409, 392 | 484, 458, 490 |
| Bare ACK | 348, 351, 243 | 379, 300, 337 |
| SYN | 752, 721, 733 | 669, 656, 866 |

Only the reply's cost was clear of the noise at that point (b4faedd). The later bounds on ports, own calls and packed replies, and the checks of guests and datagrams, cost more. At 6a95835, measured in the same way:

| | 0.3.0 | new |
| --- | --- | --- |
| Request | 707, 632, 650 | 1,104, 925, 1,010 |
| Reply | 374, 396, 371 | 729, 663, 755 |
| Bare ACK | 220, 161, 203 | 352, 281, 278 |
| SYN | 547, 665, 548 | 813, 648, 736 |

We did not time those changes one by one.

From c273965 to b2e19f4 the agent gained look-ups for each answer and each UDP flow. On one core, with a load of 35 to 43 on 32 cores:

| | c273965 | b2e19f4 |
| --- | --- | --- |
| Request | 1,102, 1,257, 1,292 | 1,078, 1,307, 995 |
| Reply | 745, 794, 735 | 769, 810, 752 |
| Bare ACK | 359, 426, 456 | 332, 497, 260 |
| SYN | 857, 852, 891 | 812, 863, 823 |
| SYN-ACK | 55, 50, 53 | 56, 63, 61 |
| A handshake's last ACK | 230, 225, 228 | 283, 215, 237 |

The ranges overlap for all but the SYN-ACK. The benchmark sends only TCP, so the cost for UDP was not measured.

## Memory

Over 55 minutes of a small mesh, agents and etcd stayed flat, collectors grew by 0.6 MiB, controllers from 11.3 to 13.2 MiB, and the busy detector from 8.4 to 14.7 MiB.
[Its heap levels off](bugs/detector-memory-grows.md).

## Which build each figure is from

| figure | build |
| --- | --- |
| Simulated recall, and false claims with `owners` | a5d30be |
| False claims with the other sensors | 25680e0 |
| The real stack, and the fault run of seed 31 | 44bcef9 |
| The upgrade under faults | 6a95835 |
| The independent checker's 62 faults | edb2fe1 |

## What the last fixes of false claims cost

Due calls at 15 minutes on `generate --services 60 --hosts 22 --rate 4000 --seed 5103`, with `--pooling 0` for `connections`. Each fix was measured with the first, and with no other. Runs this small differ by a few points.

| fix | `connections` | `requests` |
| --- | --- | --- |
| none | 26.4% | 41.5% |
| [races count only during holds](bugs/neighbour-in-step-behind-a-lock.md) | 18.9% | not run |
| [replies prove no call](bugs/blocked-worker-gets-neighbours-call.md) | 10.4% | 30.2% |
| [no call while other inputs keep step](bugs/timer-woken-by-a-reply.md) | 15.1% | 35.8% |
| [brief connections to other hosts are open](bugs/short-connection-used-again.md), without the pools | 14.2% | not affected |

Together, on the meshes of `docs/results.md`:

| sensor and seed | due / all calls, and waits, before | after |
| --- | --- | --- |
| `owners`, 9403 | 93.6 / 83.1%, 19.4% | 91.2 / 80.9%, 17.5% |
| `owners`, 5101 | 84.6 / 59.9%, 14.0% | 83.9 / 59.1%, 13.4% |
| `requests`, 5101 | 23.4 / 14.3%, 7.4% | 11.7 / 7.1%, 1.1% |
| `connections`, 5102 | 27.0 / 13.6% | 4.2 / 2.1% |

The test with real softflowd still proves its three calls: in 110 and 125 s, on an overloaded machine.
None of these runs had a false claim, nor had seeds 50000 to 50099 with `owners`, or seven small runs without owners, which proved 71 calls.

These floors of `tests/engine` were lowered, each to about 2 points under what its run now finds. Floors of calls fell with the four fixes above. Floors of waits fell with their calls.

| mesh | due calls | waits |
| --- | --- | --- |
| `traps`, `hard-traps`, `route-traps` with `requests` | 70, 70, 40% to 47, 58, 18% | |
| `hard-traps` with `connections` | 10 to 8% | |
| `owner-traps` | 96 to 87% | 90 to 80% |
| `shared-traps` | 76 to 50% | 56 to 29% |
| generated, 60 services | 90 to 85% | 10 to 7% |

## The fix that was undone

[Asking for overlapping requests](bugs/timer-woken-by-a-reply.md) (a95f290) was undone in a5d30be, and these floors went back up. The section above is without it.

| waits | without it | with it |
| --- | --- | --- |
| `owners`, seed 9403, an hour | 17.5% | 15.0% |
| `owners`, seed 5101, 15 minutes | 13.4% | 10.0% |
| Floors of `traps`, `hard-traps`, `chain-traps`, `wait-traps` | 64, 85, 62, 73% | 55, 68, 58, 59% |
| Floors of `lockstep-traps`, `long-traps`, `demo` | 63, 54, 66% | 31, 48, 48% |
| Floors of `shared-traps` and the generated mesh | 29, 7% | 27, 3% |

## From a5d30be to 3990fc1

These fixes added look-ups for containers' proxies, groups' senders and catalogs to the detectors, and a clock read to each acknowledgement.
`ripplemesh bench pipeline --seed 1 --cores 12 --rate 2e6 --seconds 40 --beforehand` ran alternately, in a virtual machine that ran nothing else.

| | a5d30be | 3990fc1 |
| --- | --- | --- |
| Cores for all roles | 5.73, 5.64, 5.67 | 7.92, 6.52, 5.49 |
| Detectors' cores | 3.38, 3.29, 3.38 | 4.55, 3.84, 3.25 |
| Collectors' cores | 1.71, 1.68, 1.64 | 2.39, 1.89, 1.58 |
| etcd's cores | 0.30, 0.32, 0.31 | 0.41, 0.36, 0.31 |
| Slowest 1% of acknowledgements, ms | 46, 53, 56 | 489, 157, 39 |
| Due calls proved, % | 54.7, 50.9, 50.9 | 49.4, 51.0, 51.0 |
| Time that the machine's CPUs waited for its host's, s | 13, 36, 12 | 103, 28, 12 |

The new median is 15% higher. The worst run waited longest for the host, etcd rose in step, and the calmest pair shows no cost. So we suspect noise, but three runs don't show it. No claim was false.
The benchmark of flow exports did not run, since we had left `nfcapd` out of its set-up. The changed nftables rules were not timed.

The three 15-minute rows of `docs/results.md` were simulated again at 62c7182, and gave the same figures.

`agent_bench packets` ran alternately with 0.3.0's, at a1da6e2, on a machine with other work. A request and its reply cost nearly twice as much:

| ns | 0.3.0 | a1da6e2 |
| --- | --- | --- |
| A request coming in | 524, 674, 881 | 1,083, 1,129, 1,240 |
| A reply leaving | 379, 369, 464 | 706, 775, 827 |
| A SYN coming in | 597, 572, 677 | 693, 665, 1,080 |
| A bare ACK | 118, 216, 281 | 359, 341, 416 |

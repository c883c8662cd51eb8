# A busy detector's memory grew for its first hour

State: partly fixed

**Found** in a long run: 8.4 MiB grew to 14.7 in 55 minutes, and had not levelled off.

**Cause.** We found no leak. We traced every allocation of two detectors for 24 minutes, on `generate --services 40 --hosts 12 --rate 600 --seed 5`. Their live heaps reached 12.2 MiB by minute 10, and then stayed between 11.8 and 12.5 MiB.
Nearly all of that was a table that each thread got when it first analysed a span. We took the pool's threads for a fixed few, and changed nothing. That was wrong. A later run found 20 to 22 such tables in each detector, at 512 KiB each,
and a step of 2 MiB in minute 15, when one detector's pool started four more threads. It may start over 128.

**Fix.** Threads borrow the table, so there are only as many as are in use at once. These are the six detectors' mean anonymous resident MiB on that mesh, on a busy machine:

| minutes | 8-12 | 12-16 | 16-20 | 20-24 | 24-28 | 28-32 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 25.4 | 26.2 | 27.3 | 28.0 | 28.8 | 29.3 |
| after | 21.8 | 22.5 | 23.2 | 24.0 | | |

**Wrong guesses.** It still rose by about 0.18 MiB a minute, so the tables were not the cause of that. We suspected fragments in malloc's 40 arenas: with `MALLOC_ARENA_MAX=2`, six detectors were 3 MiB smaller,
but still rose by 0.18 MiB a minute from minute 5 to 23, against 0.26 beside them with the default. Turning off the threads' caches didn't stop it either.
Of what one detector took from malloc in 6 of those minutes, 1.3 MB stayed: 1.1 in gRPC's read buffers, which may only replace earlier ones, and 0.13 in pairs' fitted laws. So we thought that there was no leak.

**A leak after all.** Resident memory rose much faster than malloc's total. The rest was in TBB's own allocator, which no trace had covered. `InParallel` made a TBB arena for each call.
In a loop that only calls it, each call with 16 threads kept 35 KiB, and the pool grew to its 128 spare threads, as it also did in a starved detector.
Arenas are now borrowed and used again. That loop then stays at 1 MiB and 16 threads, where 2,000 calls had taken it to 68 MiB. Controllers use the same function.

**What was left.** On 16 services and 4 hosts, two detectors' mean anonymous resident memory was 12.5 MiB at minute 6 and 13.7 at minute 10 before this fix, and 19.9 at minute 40. With it they had 12.2 and 12.8, and that run ended at minute 11.
A longer run on that mesh, with a steady 67 threads in each, had 11.6 MiB at minute 8, 12.5 at 16, 13.0 at 24, 13.3 at 32 and 13.8 at 39. So it grew about a quarter as fast as before.

**What the detector keeps levels off.** We found no further leak, and changed no code. The mesh is `generate --services 16 --hosts 4 --rate 200 --seed 5`.
- In the simulator, the four hosts' analyzers held 868 KiB after 10 minutes, 1,042 after 40, 953 after 4 hours and 929 after 12.
- The rest of the role, against scripted sites with every second span incomplete, held 301 KiB after an hour, 466 after 25 and 469 after 29. What grows is the last day's runs of tested spans.
- A real detector's traced heap grew by 122 KiB from minute 6 to 21. That was mostly the tests of pairs of channels that first met then, and gRPC's read buffers.
- Three more, on two cores, had 8.2, 9.7 and 8.4 resident MiB at minute 3, and 8.4, 9.9 and 8.8 at minute 20.

**Threads.** We then starved those cores. Two of the three went from 58 threads to 72 and 73, and to 15.7 and 12.1 MiB by minute 38, of which 8.8 and 6.7 were in use. The third had 61 threads and 10.3 MiB.
So resident memory follows the threads, which the pool limits and doesn't end, and the free room in malloc's arenas. Neither should grow for ever, but no real run has been long enough to show that, and no quick test can.

**Still open.** A detector's pool is now limited to its 16 threads. Four real detectors then ran for 51 minutes on that mesh, on cores that builds and benchmarks kept full. Their threads stayed at 59 to 63. These are their resident MiB:

| minute | 6 | 16 | 26 | 36 | 46 | 51 |
| --- | --- | --- | --- | --- | --- | --- |
| the two larger | 13.3, 13.5 | 13.8, 14.2 | 14.4, 14.5 | 14.8, 14.9 | 14.8, 15.2 | 15.0, 15.2 |
| the two smaller | 9.3, 9.4 | 9.5, 9.7 | 9.4, 9.7 | 9.5, 9.8 | 9.6, 10.0 | 9.6, 9.8 |

So a lack of CPU no longer adds 7 MiB, and the rise slows from 3 MiB an hour to about 1. The run was too short to show that it ends.

**Tests.** `Streams.ThreadsThatHaveMadeOneKeepNoRoomForIt` and `InParallel.ManyCallsStartLittleMoreThanOneNeeds`. `Detecting.ItsHeapHardlyGrowsInHalfADay` guards the role's own lists, and fails if read spans are never forgotten.

**Cost.** Two locks for each inbound channel of a span, and two for each `InParallel`.

**Two hours, for every role.** `tests/run/memory.py` ran ed23c205 on `generate --services 60 --hosts 8 --rate 1500 --seed 7`. These are a process's mean anonymous resident MiB, in the quarter of an hour up to each minute:

| minute | 15 | 30 | 46 | 61 | 76 | 91 | 107 | 122 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| agent | 8.7 | 9.3 | 9.3 | 9.5 | 9.9 | 11.0 | 11.7 | 12.8 |
| collector | 10.2 | 11.0 | 11.2 | 11.5 | 13.3 | 14.7 | 15.4 | 16.4 |
| detector | 29.2 | 36.6 | 37.2 | 37.8 | 47.4 | 56.3 | 62.9 | 74.1 |
| controller | 37.5 | 51.6 | 53.6 | 54.8 | 64.8 | 80.9 | 85.6 | 95.6 |
| etcd's supervisor | 11.4 | 11.7 | 11.8 | 11.9 | 13.5 | 16.3 | 17.6 | 18.8 |

**This does not show that memory levels off.** By minute 57 the detectors rose by 1.8 MiB an hour, the controllers by 3.7 and the others by 0.5 or less. Then we spoiled the run, by starting a second cluster on the same three cores.
They were starved from then on, and the leader was elected over 30 times. Every role grew, and one detector went from 23 to 84 MiB in five minutes. Most of a server's memory was then in malloc's arenas, of which it had 69 to 117, about one for each thread.
So starvation still costs memory that doesn't come back, and we can't rule out a leak at each failover.

A run of 3e4a3cf2 for 51 minutes, with 24 services on those crowded cores, ended flat for detectors at 40 MiB. Agents and collectors rose by about 0.5 MiB an hour, and controllers by 6.7. Two hours on idle cores are still to be run.

**Hundreds of failovers.** We ran the mesh of 16 services on one core. About every 6 s we stopped the leader, a collector and a detector until another controller led. heaptrack followed one process of each of those roles for 23 minutes.
Over the last 17 of those, the controller's live heap fell by 1.1 MiB, and the collector's rose by 0.2. The detector's rose by 5.6, led by its analyzers' tests. Yet in 205 failovers the untraced controllers went from 25 resident MiB to 53 and 61.

**A cause.** malloc gave each thread an arena, and `malloc_trim` doesn't free an arena's end. One controller had 112 arenas, with 18 MiB resident at their ends. Servers now have 16 arenas, or one for each core if that is more, and each keeps at most 2 MiB at its end. `FreeMemory.ThreadsThatTakeTurnsAtAJobDoNotEachKeepItsRoom` fails without that. We did not measure its cost in CPU.

These are the resident MiB of the first process of each role, in a second run with that fix:

| failovers | 0-30 | 60-90 | 120-150 | 180-210 | 210-240 |
| --- | --- | --- | --- | --- | --- |
| agent | 18.6 | 19.3 | 19.5 | 19.9 | 20.0 |
| collector | 10.1 | 12.9 | 14.7 | 15.5 | 15.9 |
| detector | 15.6 | 22.3 | 24.3 | 27.7 | 32.6 |
| controller | 22.1 | 41.4 | 52.3 | 31.5 | 37.2 |
| etcd's supervisor | 10.6 | 11.5 | 11.9 | 12.1 | 12.2 |

Controllers came back to between 21 and 30 MiB at their trims. Agents, collectors and supervisors rose ever more slowly, but had not stopped.

**Detectors did not level off.** By the end one was 223 s behind, and their heaps in use had doubled since failover 100. We think that such short terms saved too little, so that spans were read again and their [late reports](late-reports-pile-up.md) piled up. That was not traced. A detector now stops reading late records while 65,536 of its reports are unsaved (`LateReports.TooManyUnsavedOnesPauseTheReadingUntilTheyAreSaved`).

# The simulator: exact, and parallel in space

## The problem

An hour of a Kestrel-shaped mesh is 7 billion connections. In 15 minutes that leaves 125 ns of wall time for each, analyzers included.
What fools attribution is contention: a held request that meets others at a worker pool or a batch tick. A simulator that blurs those
meetings would hide the false edges that it is there to find.

All timings are from 32 virtual cores that other work shared, mostly single runs of 10 to 30 simulated seconds, so differences under a
fifth mean little. Until the engine existed, a stand-in planned trials on every instance and analysed nothing. "Kestrel" is 4,000 services
at 2 million connections a second, and "the twentieth" is 400 services at 100,000.

## What we rejected without building

- **Slices of time in parallel, each with a warm-up.** It scales to any number of cores. But plans feed back within two spans, so 32
  slices would be 0.3 s each, and the generated mesh has calls that come 1.4 s after their request. A burst's backlog would be cut at
  every seam, and each slice would need a guess at every instance's budget. Both errors make the simulation easier than the truth.
- **Whole call trees in parallel, with queues reconciled afterwards.** The same objection: the queue is the thing under test.
- **Optimistic execution with rollback.** A third of services have limited workers and every start touches a budget, so there is much
  state to undo, in every region, all the time.

## What we built, in order

Wall time of the traffic for each connection:

| step | commit | Kestrel | the twentieth | load average |
| --- | --- | --- | --- | --- |
| Events only where requests meet; a timing wheel; one thread | d9e941c | 850 ns | | 5 |
| The three sites in parallel, in windows of 2 ms | d9e941c | 195 ns | 110 ns | 5 |
| Prefetching in batches; one draw to skip rare calls | | 150 to 190 ns | 118 ns | 7 |
| 6 regions, windows of 0.1 ms | | 115 ns | | up to 16 |
| 9 regions | | 100 ns | | up to 16 |
| 12 regions | 7cbb91a | 85 ns | | up to 16 |
| 18 regions | | 80 ns | | up to 16 |
| 24 regions | | 1,190 ns | | 16 |
| 12 regions, only a site's own meeting every 0.1 ms | 013fed1 | 195 ns; 255 ns | 245 ns | 28; 37 |

- The last row has the real engine beside it, on a much busier machine, so it can't be compared with those above. We kept that step
  because a thread then waits for 3 others in place of 11; its gain on an idle machine is not measured.
- We guessed that one thread would need 150 ns a connection. It needed 180 ns on the demo mesh, which fits in the cache, and 850 ns on
  Kestrel. A pointer chase showed why: 14 ns a step over 2 MiB, and 150 ns over 8 MiB. The shared last-level cache was of no use to us.
- The first prefetching changed nothing, because GCC 12 had removed the whole function as having no effect. An empty `asm` keeps it.
- We first dismissed windows of 0.1 ms as too many barriers. At 2 million connections a second one holds 200 connections, which is enough
  for a dozen threads. At the twentieth it holds 10, so that mesh stays at three regions, and its traffic alone is over the 104 ns that a day in 15
  minutes allows. Only slices of time would get past that, at the cost above.
- 24 regions on a busy machine were slower than one thread: whenever one thread loses its core, all wait for a time slice. Results don't
  depend on which thread runs a region, so the number of threads is now chosen by trial, every quarter of a second. Trying only the
  neighbouring counts gave 500 to 1,150 ns at load averages of 43 to 61. Trying all in turn, with sites apart, gave 610 and 790 ns at 43, when one
  thread beside it took 750 and 820 ns.

## What made no difference, or lost

| option | result |
| --- | --- |
| waiting by a bare spin / with `pause` / by yielding | 5.1 and 5.6 s / 4.7 and 5.1 s / 4.2 and 4.6 s for 20 s of Kestrel. We yield |
| hosts dealt to regions by load alone, across sites | 5.3 and 5.5 s against 4.7 and 5.1 s |
| transparent huge pages | 3.1 to 7.6 s against 3.3 to 6.5 s over five pairs; slower in four |
| `-O3` with a unity build; AVX2; no prefetching in small batches | all within the noise on the twentieth |

## Running ahead on any host

On idle cores, traffic was the limit on both meshes: 160 ns a connection on Kestrel and 172 ns on the twentieth, against 860 and 440 ns on one thread.
Twelve threads gave a factor of five. The profile was flat, with a third in the event queue.

Only about 2 in 100 starts are trials, yet each start had an event, to earn budget. Now a start outside its rule's share is tallied, and earns when the budget's
quarter-second tick ends. That is the only approximation, and it can only delay a hold. Such a call needs nothing that belongs to a region, so it runs on whichever
thread has it. Releases of workers need no event while nothing waits.

We expected a factor of two, and got nothing: 150 ns on Kestrel and 180 ns on the twentieth (b01a1c8). Timings on our shared machine varied by a factor of two, so we counted instead:
the connections on the critical path, taking the busiest region in each window, as a share of all. One event could now set off hundreds of calls while the other regions waited.

| Kestrel, first 6 s | regions | critical path | if even |
| --- | --- | --- | --- |
| running ahead | 12 | 17.8% | 8.3% |
| clients' runs counted in a host's load | 12 | 16.8% | 8.3% |
| calls put off beyond a region's usual work for a window | 12 | 12.2% | 8.3% |
| the same, beyond 1.15 times the usual | 12 | 12.8% | 8.3% |
| beyond the usual (003599b) | 14 | 11.3% | 7.1% |

On idle cores at 3d67ed8, traffic beside the engine then took 126 ns a connection on Kestrel and 147 ns on the twentieth. These are single runs on other seeds than the
figures above, not alternated with them. The engine had grown meanwhile, and analyzers and mapper, which take turns, now need 141 and 140 ns. An hour in 15 minutes allows 125 ns, and the day 104 ns.
The next gain is there: the mapper runs on at most four threads, and a busy host is one serial job. Searching streams by buckets (42af20f) took 14% off the analyzers' profile.

Ports had come from a counter for each host, which several threads would now share. A counter for each region and server (b01a1c8) cost a cache miss a call, and made records depend
on the cut. Each call now draws its port, so of n connections between one pair in a span, n in 28,232 share theirs.

jemalloc, tcmalloc, mimalloc and huge pages changed the whole run by -12% to +18%, in single runs, so we kept the C library's allocator.

## The traffic is the limit again

Absorbing a span's reports on several threads and remembering the bets' factors took the mapper from 6.1 to 6.8 s down to 4.9 to 6.0 s, for 900 s of the twentieth on idle cores. The whole run gained nothing:
15.9, 18.4 and 18.6 s (eaf5417) against 16.0 to 16.2 s (96937f1), in turn. The traffic took 14.7 to 17.6 s against 13.5 to 14.3 s, and on Kestrel 118 s against the earlier 86 s. It has since begun to time
handshakes, and the slower runs also waited more for their host's cores. We haven't told the two apart.

We didn't overlap analyzers and mapper. A round's plans bind the traffic two spans later, so a span takes at least half the sum of all three, and never less than the traffic. Putting calls off
between a whole site's windows, where its thread waits 30% of the time, gave 9.3 and 8.4 s against 7.4 and 8.8 s on a busy machine, and was dropped.

## The cluster's delays

A small real cluster has its plans in force about 1.5 s after a span's end, and a controller waits 4 s at most for reports. We simulate
6 s for plans, which lets all of the next span's traffic overlap a round. It was 5 s at first. With 1.5 s, due recall on the twentieth was 23.9% against 21.3% at 60 s, and 49.7% against 49.5% at 300 s; but the run took 34 s against 28 s,
since traffic and analysis then hardly overlap. The longer delay errs on the hard side, and a large cluster will be nearer to it.

## How we know that it is exact

A reference simulator in the tests has one event for everything and shares no code with the fast one, apart from arrival times. On random
meshes with few workers and both kinds of hold, they agree on every connection to the microsecond. They once differed, where two requests reached a
full worker pool in the same nanosecond. The format gives those no order, so the comparison now stops at such a tie.

[Agreement with real processes](real-against-simulated.md) has a file of its own.

## Requests, at five times the rate

Recording requests changed the work. The full size went from 2 million connections a second to 10 million requests, and each request makes
four messages where a connection made two records. For scale, 0.2.0 took 875 s for a full-size hour of 7.1 billion connections on 32 idle cores, and
28 minutes on 12 threads for a day of the twentieth.

Three choices kept pooled calls from needing events. Each gives up something.

| choice | what it saves | what it gives up |
| --- | --- | --- |
| Pools are open from the start, unless a host sees only connections | two events and a look-up for 4 calls in 5 | a pool's first few connections, which a long-running estate opened long ago |
| Each call has a random client port | assigning connections in order of time | reuse of a connection can't be seen; about 1 pair in 28,000 overlapping calls shares a port |
| Unanswered requests are found by a sweep of the tasks at each tick | two events for every request of an instance with rules for its calls | at most 4 holds on calls a second, where the agent allows 10 |

Multiplexed connections did need an event for each message while a rule is in force, since a held message delays those behind it.

We first let every call earn budget. Reading the agent's rules showed that this flattered: it earns 15/16 for a pooled request, nothing for one that
promptly follows a reply, and a third where most do. The simulator now draws that from each link's rate in the last span. It still misses that a call's
repeats are prompt whatever the rate.

We guessed 100 to 150 ns a request. These are CPU times of the traffic alone on one thread, with trials on 4% of messages, in ns a request. The load
average was 50 to 90, so only figures in one cell's row were taken side by side, and differences under a fifth mean little.

| change | the twentieth | 4,000 services at 2 million |
| --- | --- | --- |
| no rules / rules (one after the other) | 342 / 523 | |
| before / after "Dial calls through a short line" | 299, 366, 408 / 254, 285, 331 | 930 / 813 |
| 15 regions on one thread / one region | | 1,466 / 937 |
| one region, small pages / huge pages | no difference | 937 / 542 |
| 32 events in place for a tick / "Keep each tick's events in a vector" / 120 in place | 464 / 434 / 406, means of three | 830 / 616 / 594, means of two |

- The demo mesh, which fits in the cache, needs 190 ns. The rest is waiting for memory, and the profile is flat. Making the hosts' input adds about 100 ns.
- Huge pages had made no difference before. The state for each link and instance is now several times larger. `ripplemesh` restarts itself with the C library's
  setting, which also covers the engine's memory; an allocator for our own arrays would not have.
- The vector version also prefetched each parent's link. With events in place, that cost more than it saved, in four of five runs.
- Thinning saves less than we hoped on the twentieth: a limit of 2,000 drops only a fifth of the messages there. At full size it drops three quarters, and a dropped
  message costs one comparison.

**Both targets are out of reach.** A full-size hour is 36 billion requests at 0.6 µs or more for the traffic alone, which is 11 minutes on 32 cores if they scaled perfectly,
and they never have. A day of the twentieth is 8.6 billion at 0.3 to 0.4 µs on three threads, or 15 to 20 minutes if the sites were even. Neither was run. Going further means giving
up exact queues, as rejected above. In the first 180 s the engine took about 60% of all CPU time, a third of it in fitting lag laws.

## Another try at speed

The aims were again a day of the twentieth, and a full-size hour, in 15 minutes each. **Both were missed.** The machine's load average was 40 to 260, so only CPU times mean anything.

The first 300 s of the twentieth took 57 CPU seconds: 17.5 for the traffic, 4.6 for making the hosts' input, 20.6 for the engine, 6.6 for the allocator and 2.1 for protobuf. The first 15 s at full size took 250.

| | allowed | measured |
| --- | --- | --- |
| the twentieth, traffic on three even threads | 310 ns a request | 580 to 780 ns |
| the twentieth, the mapper's one thread | 10.4 ms a simulated second | 8 ms |
| full size, everything on 32 cores | 800 ns a request | 1,600 ns |

Even the demo mesh, which fits in the cache, needs 190 ns a request. So no tuning gives more than a factor of three on a third of the time. Each change below ran beside its rival, replaying the same plans.

| change | result |
| --- | --- |
| mimalloc with huge pages, for the whole run | 24.5 CPU seconds against 27.8, and 12.4 against 13.8. Kept, and the program no longer restarts itself |
| jemalloc with huge pages / mimalloc without / the C library with larger caches | 25.2 / 26.5 against 27.8; 13.2 against 13.8 |
| a link's rule, payer and credit in one cache line, fetched ahead | 582 and 651 ns against 787 and 842, with the same records. Kept |
| writing the log past the cache, by streaming stores | 777 and 777 ns against 741 and 785. We had guessed that the log's 6 MB a second was flushing everything else |
| prefetching the log as non-temporal | 689 and 786 ns against 582 and 651 |
| `-O3` with the hot files compiled as one | 767 and 769 ns against 741 and 785 |

Two larger designs were worked out and not built. Drawing each call tree ahead on other threads would leave about 80 ns a request in order of time, which just fits the day, but it saves no CPU time where cores are shared.
Deciding shams afterwards would spare an event for a fifth of the requests, but needs a second copy of every budget, and a slip there would bias the coins.

Much of the engine's cost is for each channel and span, not for each request. Early in a run, 400 services at a tenth of the rate still cost about half as much, so quiet meshes are no cheap source of long runs.

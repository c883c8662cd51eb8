# tcmalloc, for all roles

## The problem

At ten times Kestrel, `malloc` and `free` took [a fifth of the detectors' CPU](where-the-time-goes.md), and about as much of the controllers'. glibc also strands free memory in each thread's arena, so we had four trimmers and a tuning of the arenas.
We had [turned other allocators down](scale.md#another-allocator) before, since the roles are one program and an agent then had a limit of 40 MiB.

## The options

Four copies of `ripplemesh bench analysis` ran side by side on one feed, once, on a crowded machine.

| | ms for a host's span | CPU s in all | peak MB |
| --- | --- | --- | --- |
| glibc | 9.1 | 46.5 | 343 |
| mimalloc | 8.9 | 44.9 | 397 |
| jemalloc | 7.8 | 40.7 | 380 |
| **tcmalloc** | **7.0** | **39.7** | 386 |

It had also been the best for collectors, by 17%. So `ripplemap` links Debian's `libtcmalloc_minimal`, and a server gives free memory back once a minute.
An agent doesn't, since that holds the heap's lock, which its threads that end holds must not wait for. In `ripplemesh run` on the demo, an agent's peak was 81 MiB. We have no figure for glibc from the same build.

## What is left

In the next run at full size the allocator still had a sixth of a detector's CPU, much of it in moving blocks between threads: one thread fetches a span and another frees it.
The test of the arenas' tuning went with it, and no test bounds the memory that a server keeps. That run's memory levelled off.

## Two smaller changes to the controllers

- **A gain passed over all of a service's reach at least three times,** and up to 48 if any part had a cycle. It now settles one strongly connected component at a time. Gains fell from 25% of the controllers' samples in `bench rounds --copies 10` to about 10%, in one profile each.
- **The leader skimmed every plan for each site in each renewal.** It now does so once, when the plan is posted. That fell from a tenth of its CPU to 2% at full size.

Three shards in place of nine took 2.6 cores against 3.5, but made under half as many versions. Both runs were on an overloaded machine, so we left the number as it was.

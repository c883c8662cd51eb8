# Finding the bottlenecks at full size and at ten times that

## The problem

Three claims had no measurement behind them. A 10-minute run at 2 million records a second had a sender that fell behind.
The collectors beat `nfcapd` only with batches that no agent sent. A run with 40,000 services never began.

Figures are single runs on 32-core virtual machines. "Quiet" means that nothing else ran.

## The benchmark was wrong in three ways

- It simulated its traffic without dividing the mesh into regions, and so on one thread.
- Its agents sent a batch every second, evenly spread. Real ones sent one for every 2,048 records, and all sealed in the same instant.
- 15,000 agents need 30,000 open files, and the limit was 20,000. That may be why the large run never began; its log is lost.
  The benchmark now refuses at once. It isn't the only limit: a run with 9,000 agents kept its 16 cores busy for
  14 minutes and printed no result. We suspect the handshake collapse of [flow-store.md](flow-store.md#what-went-wrong).

## Batches

A collector's cost is mostly for each message, so the cheapest message is the one not sent. Quiet, with `bench ingest`:

| An agent sends | Records a batch | Cores at 2 million/s | Slowest 1% of acknowledgements | Million records/CPU s, flat out |
| --- | --- | --- | --- | --- |
| every 2,048 records, seals spread | 1,583 | 1.37 | 31 ms | 8.8 |
| when full, all seals at once | 6,264 | 0.70 | 135 ms | 14.6 |
| **when full, seals spread over 0.4 s** (4df478d), three runs | 5,603 to 5,935 | 0.69 to 0.74 | 33 to 34 ms | 15.0 to 15.7 |

Large batches alone miss the 100 ms target, because a whole span arrives at once. The price of spreading is that every report is
0.4 s later. Early batches protected nothing: a span that its agent never seals is not tested anyway.

We did not make the uplink hold batches for its next heartbeat. It would spread them as well, but only by hiding the wait
from the figure. Nor did we leave gRPC. Flat out the profile is flat, with copies at 13% and no other function over 3%.

## Another allocator

`malloc` and `free` were about 30% of the leader's profile at 40,000 services. We tried others with `LD_PRELOAD`, on a busy machine unless it says otherwise.

| | glibc | mimalloc | jemalloc | tcmalloc |
| --- | --- | --- | --- | --- |
| Collectors, million records/CPU s | 11.5 | 12.0 | 10.1 | 13.5 |
| The mapper alone, three rounds at 40,000 services, s | 4.8 to 5.7 | 2.7 to 4.5 | 3.6 to 3.9 | 3.5 to 4.0 |
| `bench rounds`, quiet: longest round, s | 13.5 | 11.9 | | |
| The controllers' peak there, GiB | 20.3 | 11.9 | | |
| An agent's peak, MiB | 37.3 | 40.0 | | |

mimalloc helps the leader, but not enough, and the roles are one program: linked in, it takes the agent to its limit of 40 MiB. So glibc's stays.

## How to measure 40,000 services

| option | verdict |
| --- | --- |
| Simulate them at Kestrel's rates | Ten times a simulation that barely keeps up with real time. Not tried |
| `bench pipeline` with 40,000 services on 1,500 hosts | Ran, but measures something else: with 73 services a host the detectors took 18 GiB, and at a tenth of the traffic each, few edges were due |
| Hand real controllers ten renumbered copies of one mesh's reports | Chosen. The evidence, plans and maps have their true sizes. It can't show costs that grow with the largest service |

## Following the leader's bottleneck

1. **Plans.** We expected the mapper to be the cost. It was 36% of the leader's time, and pushing plans was 39%: every plan was copied, and
   serialized for each collector, 2.5 times a second, only to say that it was still fresh. A renewal now names the push that it
   extends (0a49d8b). With no agents connected, the collectors went from 1.64 cores to 0.14.
2. **Publishing** took up to 8.1 s with 123,000 edges, on a busy machine. The state is now serialized in three parts at once, while the map is
   packed (7688cb9, d6068f2). Quiet, it takes up to 5.7 s with 208,000. Threads in Zstandard showed no gain, and were dropped.
3. **Scheduling and drawing the map** work host by host, and now use four threads.
4. **Counting reports** is next, and is not fixed. With three copies it took 0.35 s a span, and 0.9 s once the search for pooled neighbours had
   become finer. That search was most of it. Ten copies then need most of a span on one thread, so reports pile up and rounds become rare and long.

The search could run for all hosts at once, if a span's summaries were taken in first and its evidence afterwards. That changes which
summaries a search sees, so it needs the false-claim runs again. Publishing on its own thread would free the rest, but the leader's checks
against etcd assume that the head moves only between rounds.

## The slow acknowledgements did not come back

The two runs with slow acknowledgements had shared a disk, but a regression was not ruled out. So `bench pipeline --cores 8 --seconds 60` ran
alone on an idle machine, three times for each commit in turn. The slowest 1% took 32.8 to 33.0 ms at d6068f2, and 32.5 to 32.8 ms at 689f5e1.
That fits the shared disk without proving it, and says nothing of what happens after the first minute.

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
4. **Counting reports** took most of a span on one thread, nearly all in the search for pooled neighbours, so reports piled up. The leader now takes in a
   span's summaries first, and searches for all hosts at once (c6ba6ac). A search then sees this span's summaries of every host, not only of those that
   reported earlier. Keeping the old view would have meant two copies of the survey, to preserve an order that is arbitrary in a cluster.
5. **Versions** were next: a round, the map and the state took 5 to 7 s together, for every span of the first minutes. Publishing on another thread would
   have hidden that, at the price of a second writer of the head. Instead the least time between versions grows with the estate, and finished tests wait for the next save (01b80a6).

| `bench rounds --copies 10 --seed 11` | Longest round | Longest publishing | Worst delay of reports | Rounds a minute |
| --- | --- | --- | --- | --- |
| before (d6068f2), 9 quiet cores | 13.5 s | 5.7 s | 43 s | 2 |
| after 4 and 5, 8 cores of a busy machine, shared with the sender | 8.0 s | 5.6 s | 9.2 s | 5 |
| 9726f7a, 32 quiet cores | 7.1 s | 3.6 s | 6.8 s | 10 |

The longest round is 15 times that at 4,000 services, and the mean 12 times, so time grows a little faster than the estate. Still serial, as shares of the rounds' time with five copies: drawing
conclusions (19%), gathering bids (17%), drawing the map (9%) and following marks (8%).

## Crowded hosts

On 210 real machines, with 55 instances on a host, the leader used 3 cores and published late. We had blamed the checker's changes of the catalog. But the same
mesh in the simulator, with no such change, spent 206 of its 246 s in the mapper. Three quarters of that asked one question, which services on a host may own a pool, again for
every link whose search passed that pool. It is now answered once for each searching host and span, and a search looks its ways out up by instance. The finished tests are the same, byte for byte.

| `bench rounds --services 4000 --hosts 200 --rate 140000 --copies 1 --seconds 120 --seed 7901`, quiet, in turn | before (c311ed0) | after |
| --- | --- | --- |
| Mean round, s | 2.60, 1.97, 2.25 | 0.75, 0.77, 0.73 |
| Longest round, s | 5.5, 3.6, 4.9 | 1.5, 1.4, 1.4 |
| Worst delay of reports, s | 5.9, 3.0, 5.1 | 1.7, 1.7, 1.7 |
| Controllers' cores | 3.6, 3.0, 3.4 | 1.5, 1.5, 1.5 |
| Their peak, GiB | 3.4 | 3.4 to 3.5 |

One table for all hosts would save up to another quarter, but needs a lock, and each host's search has its own idea of whose reports are recent.
The memory is probably the maps: each unexplained channel lists every service on its host, which was 93% of this map's text, and a controller keeps up to eight versions parsed.

## The slow acknowledgements were not the other cluster's

Two clusters that ran at once had acknowledged their slowest 1% in 758 and 921 ms, and we blamed the shared disk. But a second benchmark on the disk changes nothing.
The agent's benchmark had been running too, with real-time clients, and Linux can leave ordinary tasks waiting 950 ms behind those. This disk has one queue, whose interrupts
go to one core. With that benchmark on four cores including that one, a bare `fdatasync` took up to 909 ms and acknowledgements 973 ms. On four others, nothing changed
([the table](request-records.md#020s-figures-for-comparison)). We didn't record which cores the original runs used, so this reproduces them without proving their cause. It
doesn't explain the slow acknowledgements at 24 collectors on separate machines.

## Overload fed on itself

An agent that had waited a second sent its batches to the next collector, and a collector copied to a third after 0.4 s. Neither could tell a frozen peer from a busy site.
A longer patience would break the promise to resume within 2 s. "Still working" messages don't come from a collector that hasn't yet read the batch. So both now compare, and leave only for one that is twice as quick.

Our first version (bcaf8ad) asked every other collector in turn, on a new stream, four times a second. On one core at 6 million records a second it was far worse than the old code: 4,909 moves
and a slowest 1% of 16 s, against 60 and 0.9 s, in single runs on a busy machine. We took the handshakes and new streams for the cause. Asking only the next collector, on one stream, gave 55 and 1.9 s. At 8 million,
31% of the copies were then still surplus, which led to the same rule for third copies (d7b00e9). On a quiet machine, in turn, with `bench ingest --cores 1 --rate 1e7`:

| | Million records a second | Slowest 1%, ms | Agents' moves | Surplus copies |
| --- | --- | --- | --- | --- |
| before (96937f1) | 6.6, 9.8, 9.8 | 10,972, 972, 1,071 | 10,801, 72, 140 | 2.3 to 2.5% |
| after (eaf5417) | 9.8, 9.8, 9.8 | 816, 794, 801 | 0, 0, 0 | 0 to 0.2% |

No wait reached a second in the later runs, so they show that the spiral doesn't start, not how the final code behaves far beyond capacity.

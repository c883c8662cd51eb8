# Ten times Kestrel, on one mesh

## The question

Does the cluster's cost stay linear up to 40,000 services on 15,000 hosts, with 100 million requests and 20 million connections a second, when each role has machines of its own? Do 48 cores carry it?
And does every acknowledged record survive the loss of a collector, a detector and the leader at that load, and then of a site?

One machine of 32 cores can't answer that. It can't even simulate Kestrel's tenth of that load in real time beside the cluster, which is why `bench pipeline` has `--beforehand`.
15,000 agents also need more open files than one process may have, and a minute of their records would fill the disk several times.

The smallest cluster that answers it is found in two steps. First Kestrel's size runs on 19 machines, which gives the reference for recall and cost, and the senders' own cost. Then machines are added for ten times that.

## How to make the load

| option | verdict |
| --- | --- |
| One simulation, made beforehand and replayed | A span is half a billion requests, or over 30 GB before thinning, and a minute's feed is over 40 GB to copy. It would not follow the real controllers' plans either. Not built |
| Every sender simulates the whole mesh, and records its own hosts | Exact, but each would take many minutes for a minute of traffic, and would need every host's plan. Not built |
| Senders exchange the calls that cross between them | The simulator's windows are 0.1 ms long, and the machines are 2 ms apart. Not built |
| Ten copies of one mesh, as in `bench rounds` | It has no service with 1,870 callers, which the real mesh has |
| **Portions of one mesh, with stand-ins for their neighbours** | Chosen. Every host has its true peers, rates and plans. Delays don't cross between portions, and only 9% of the links are within one, so it says little about the recall of `depends` |

Three things about the benchmark itself were wrong at first.

- **Senders need 45 cores for Kestrel's size, not 32.** With 20 portions on four machines, the slowest was 54 s late after two minutes, while the figures still gave the full rate. A late span now counts in the phase in which it was sent.
- **Each stand-in had a budget of its own,** at 18 KB. That went unnoticed at 4,000 services. At 40,000 a portion took 6.9 GB, and the senders of a rehearsal at a tenth of the rate ran out of memory. A portion now takes 1.0 GB.
  One portion on our own machine showed it in 40 s, so we should have tried that before borrowing any.
- **We lost the first full run's maps,** because the watcher's results were too large to copy together with the others', and we gave the machines back without noticing. So that run has no recall, and 6 of its 360 portions are unaccounted for.

## The first run at full size

This was 9c3f353f, with 36 collectors on 3 cores each, 9 detectors and 3 controllers on 8 each, and 60 senders. There were so many collectors because each disk held only 24 GB.

| | 0 to 45 s | 45 to 90 s | three nodes killed | a site lost |
| --- | --- | --- | --- | --- |
| million requests and connections a second | 109, 21 | 109, 21 | 108, 21 | 107, 21 |
| GB a second from the agents | 0.71 | 0.88 | 1.04 | 1.22 |
| cores: collectors, detectors, controllers | 22, 39, 3.8 | 33, 38, 5.5 | 37, 27, 4.9 | 39, 19, 4.0 |
| acknowledgements, median and slowest 1%, s | 0.10, 1.1 | 0.29, 2.0 | 0.72, 3.0 | 1.3, 4.5 |
| detectors' lag at the end, s | 32 | 47 | 85 | 154 |

Nothing crashed, and all 27.4 billion records of the 354 portions were read back. But **the detectors fell ever further behind, while more and more of their cores were idle.**
We blamed this: each of a detector's 16 threads waited for one host's records at a time. With 1,667 hosts, a read and its analysis may then take only 48 ms. On loopback that never mattered.

A collector's sync took 7 ms, but its writes 200 to 600. Nearly all of a span's bytes come within 1.5 s, and the waits followed the bytes. Over half of those machines' CPU went on the kernel and on the tunnels between them, so we think that they saturate in each burst. We did not measure within a span.

## The second run

This was 9a1d71c0, on machines of the same sizes, with Kestrel's size beside it on 21 more. [The figures](figures-of-0.4.0.md#kestrels-size-and-ten-times-that) are in the docs.
A detector now had up to 128 reads in flight, and its analysis was cheaper. We did not measure those two apart.

| question | answer |
| --- | --- |
| Is the cost linear? | It looks so: 7.8 cores, and 71.5 for 10.4 times the load. But the larger cluster left some of its work undone |
| Do 48 cores carry it? | **No.** We never tried it on 48. The servers had 204 cores, used 57 to 77, and still fell behind, so we don't know how many would do |
| Is recall within 5 points? | **Just not:** 39.3% of due calls at 90 s, against 44.4% |
| Does every acknowledged record survive? | Yes: all 28,085,443,777, after both faults. No node crashed, and no claim was false |

**More reads in flight were only part of the cure.** The lag at 90 s fell from 47 s to 28, but after the faults it reached 142, and the detectors used less CPU the further behind they were. These are the leads, none of them tested:

- A collector's machine is about 80% busy for two or three seconds of each span, while it writes 100 MB a second, and 35% otherwise. A detector lists, gathers reply trials from all 36 collectors, and only then reads, so each step waits for the slowest of them.
- A collector keeps the reply trials of only three spans indexed. Detectors that lag by different amounts evict each other's.
- The bytes nearly double in the first two minutes, as slow tests ask for whole records.

The collectors' peak memory rose from 0.5 GiB each at 45 s to 2.0 at 240 s, in both runs, and we did not trace it. Nor did we measure what dividing a mesh into portions does to the recall of `calls`; both sizes were divided alike.

Borrowed machines took 305 core-hours in all: 11 for Kestrel's size, 13 for the rehearsal that failed, 140 and 119 for the two runs, and 22 for [the runs with real agents](pulses-on-real-machines.md). About 35 of the first run's were spent after it had ended.

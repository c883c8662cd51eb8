# At ten times the usual size, detectors fall behind on idle cores

State: fixed

**Found by** the agent (a model), in [the run at that size](../full-size.md). `status` says how far behind they are, and their hosts' holds pause if no span is analysed for 12 s.

**A wrong guess.** A collector indexes only three spans of reply trials, so we thought that lagging detectors evict each other's. With 833 hosts on three starved collectors, an index took at most 0.26 s to make, and a span 8 to 23 s to analyse. A detector asks once for each span, so evictions can't explain the lag.

**The likely cause.** A detector fetches a host's span only when a thread is free to analyse it. So it has a moment's work in hand, and stands idle while collectors are busy. In the large run they were busy for two or three seconds of each five.

We copied that on one machine, by stopping three collectors for 2.9 s of every 5. Two detectors of 260 hosts shared one core, used a third of it, and were 78 s behind after 95 s. That shows that this can cause it, and not that it did.

**What failed.** We gave a detector with a backlog threads that fetched up to 512 MiB of batches ahead, and the next span's trials. In one pair of runs of 100 s:

| | million requests analysed | the two detectors' lag, s |
| --- | --- | --- |
| without | 16.8 | 54 and 68 |
| reading ahead | 23.5 | 79 and 75 |

The lag still grew, and half of the core was still idle, so we took it out again. The machine was busy, and the leader often had no word from the detectors, so these runs may have had a second cause.

**Fix.** Detectors [fetch ahead of their analysis](../detector-work.md#fetching-ahead), with no barrier between spans, and [shed tests](../a-ration-of-messages.md#the-budget) when they are short of CPU.

**Tests.** `Detecting.LaterSpansAreFetchedWhileOneIsAnalysed`, which replaces the one that was expected to fail, `ASlowFetchHoldsUpNoOtherHost` and `ABacklogThatWouldTakeLongIsCaughtUpWithFewerTests`. They show the causes, and not the lag at that size.

# Reading fewer pairs, and shipping fewer calls

**The problem.** At Kestrel's size the detectors took 5.4 to 5.9 cores from a cold start. The aim of 4.8 cores for all roles leaves them about 2.5.

**The limit.** A span had about 47 million messages, so 2.5 cores allow 270 ns for each. Decoding and merging them took 50 ns, which is half a core. The rest is analysis.

**The method.** Unless it says otherwise, each figure is one run of a tenth of Kestrel: the benchmark's traffic for 400 services, a million requests a second and seed 5, for 45 s, decoded and analysed in one process.
That leaves out reading from collectors. The machine was crowded, and the same replay took from 13.3 to 15.3 CPU seconds. Chance moves the calls by about 10.

## Where the time went

I expected it to follow the messages. But 600 services at a tenth of the traffic took 17 CPU seconds, against 19. Much of the work is for each pair of channels, and fitting their laws was a sixth of all.
Tracing for held replies was a fifth, counting lags 9%, and betting, making streams and resolving 7% each.

| change | CPU seconds | calls | `depends` | |
| --- | --- | --- | --- | --- |
| None | 17.0 to 19.9 | 714 | 91 | |
| Blurring with sums that don't wait for one another, and no wider blur once one fits badly | 15.4 | 714 | 93 | Kept, and in all rows below |
| Three leading pairs for each channel | 13.3 to 15.3 | 713 | 93 | Kept. Fitting's share of the samples went from 14% to 9%, with the row above |
| Two leaders, and four tests for a question in place of eight | 13.1 | 698 | 93 | Lost calls |
| Three leaders, and 5 steps of learning for each message in place of 12 | 13.5 | 709 | 93 | 8 was kept |
| Three leaders, and a fit only when the pairs have doubled | 13.5 | 714 | 93 | Nearly that was kept, for a pair's first minute |
| No leaders. Ship 2,000 requests and 600 calls of a channel | 13.5 | 702 | 100 | 800 calls were kept |
| 1,000 and 600 | 12.7 | 680 | 95 | Lost calls |
| 500 and 500 | 12.1 | 677 | 86 | Lost calls |
| All that was kept | 11.8 | 700 | not counted | |

Laws of latencies are also fitted only as far as they have counts. That took their share from 5.0% to 3.7%, on different feeds.

## An hour

| mesh, with `simulate --seconds 3600` | code | calls | `waits` | `depends` |
| --- | --- | --- | --- | --- |
| `generate --services 150 --hosts 56 --rate 6e4 --seed 8` | before (d3be685f) | 490 | 174 | 286 |
| | the first version | 481 | 169 | 283 |
| | rare pairs always learn, and old laws are fitted sooner | 483 | 176 | 294 |
| `generate --services 400 --hosts 150 --rate 3e4 --seed 77` | before | 1,299 | 442 | 666 |
| | the second version | 1,292 | 451 | 685 |

No claim was false. The loss of calls is 1.0 and 0.4 points. It may be chance, since both meshes were level after 15 minutes, but there was no time to show that, and the round had only 0.4 points left.
So a slow call gets back what it had: its host ships 2,000 calls while it asks for whole records, and after five minutes all its pairs lead. **Most of the gain is therefore in the first minutes, which are the ones that the benchmark measures.**

The merged code (42a9bd31) then proved 475 and 1,272 calls, with 380 and 824 `depends`, and none false. That is **2.2 and 1.4 points fewer calls than before**, and more than the round allows.
It also has the new schedule and relays for `depends`, which use more of the budget: 42% against 34% on the second mesh. That is the likelier cause, but the two were not run apart.

## At full size

`bench pipeline --seed 21 --cores 12 --seconds 45 --beforehand` ran alternately for the two commits, on a 32-core machine that ran nothing else. The runs are in order. The new commit has the other roles' changes too.

| | aim | 0.3.1 | 42a9bd31 |
| --- | --- | --- | --- |
| Cores | 4.8 | 10.2, 9.1, 9.1 | 7.0, 6.9, 6.5 |
| Of which detectors | 2.5 | 5.1, 5.8, 5.7 | 3.8, 3.9, 3.7 |
| And collectors | | 4.2, 2.6, 2.7 | 2.2, 1.9, 1.9 |
| Slowest 1% of acknowledgements, ms | 50 | 14,145, 1,209, 2,169 | 68, 49, 52 |
| Detectors' worst lag, s | 8 | 28, 22, 24 | 6.6, 6.1, 6.7 |
| TB a day | 4 | about 12, from its manual | 13.1 |
| Due calls proved at the end | no fewer | 44.4, 51.3, 51.2% | 50.5, 50.0, 50.8% |

Only the lag met its aim in all three runs. All records were read back, and no claim was false.

## Reads in flight

On real machines, detectors fell behind with half their cores idle: each of 16 threads waited 20 to 100 ms for one host's records. A detector now has a thread for about every 16 hosts, from 16 to 128, and analyses only as many hosts at once as it has cores. Loopback doesn't show this change, and it was not measured by itself.

## What was not built

- **Windows around trials.** A trial on a reply is made on another host, so the client's agent doesn't know of it when it ships. Held replies are also followed through whole requests, on hosts that learn of them 15 s later. Putting the trials where the records are was [built instead](first-minute.md).
- **Fewer whole records.** From the second minute, slow tests ask for them, and a span's messages rose from 3.3 to 8.5 million, and its bytes from 37 to 59 MB. A run of 45 s doesn't see that. Trials on requests are shipped anyway, so whole requests serve mostly to learn a rare call's lag.
- **4 TB a day.** That allows 11.6 MB a span here. Connections took 9.6, pulses' sums 9.6, trials on replies 2 to 3, and messages 15 or more, so no thinning can reach it. Collectors could rewrite each minute's log after half an hour without the messages' times and the sums. By these sizes that leaves about 4.5 TB, or 3.7 without the trials, which `flows query --all` prints.
- **A lower priority for detectors.** `ripplemap up` gives each node a session, and Linux shares the CPU by session, so niceness would do nothing there.
- **Tuning the tracer,** which is now the largest part. Its rules were changing at the time.

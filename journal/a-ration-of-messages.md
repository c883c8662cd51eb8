# Each host has a ration, and each detector a budget

## The problem

At ten times Kestrel, detectors took 42 cores, were 119 s behind and falling further, and grew by 35 MB a second each. They may have 24 cores, which is 8 ms for each host and span.

The [older profile](scale.md) blamed pairing and the timing tracer. Pulses and that tracer had gone since, so we profiled again: 20 s of the third minute of
`bench pipeline --seed 7301 --services 500 --hosts 188 --rate 1.25e6 --seconds 180 --beforehand`, at 581792f2. Detectors took 1.35 cores, or 36 ms for each host and span.

| work | share |
| --- | --- |
| Tests of chains, from call traces | 24% |
| Samples for gains, and queues | 18% |
| Finding which end leads | 13% |
| Tests of calls and waits | 9% |
| Fetching, trials and listing | 6% |
| Decoding; merging | 4%; 2% |
| Asking whether collectors live | 5% |
| Pairing | 3% |

**Our wrong guess** was that whole records were the cost, through the tests that ask for them. Those tests were 9%. A third of the time went to three estimates that read every message of every span, and a quarter to traces, at 860 ns for each row.

## How it was measured

`ripplemesh bench analysis --seed 7301 --services 250 --hosts 94 --rate 6.25e5 --seconds 180` simulates a sixteenth of Kestrel under its own plans, and decodes and analyses it in one process.
The machine was crowded, with a load of 45 to 480 on 32 cores, and the same work varied by a half. So only runs that went side by side are compared, and each is one run. Chance moves recall by about a point.

## The ration

A host's ration counts requests. Within it, slow tests get up to 32,000 of a channel in place of all. Beyond it, the busiest channels are cut first. Following has two limits, for an owner and for the host.
All rows but the first also sample the estimates, as below. Figures are for each host and span in the third minute, and recall is of due calls.

| ration; following | messages | rows | kB | ms | recall at 1, 2 and 3 minutes | `depends` |
| --- | --- | --- | --- | --- | --- | --- |
| None; 8,000 and 32,000 | 34,817 | 6,997 | 308 | 26.4 | 61.1, 78.3, 85.7% | 328 |
| **20,000; 4,000 and 10,000** | 21,824 | 3,907 | 217 | 10.2 | 60.8, 78.3, 85.5% | 316 |
| 20,000; 3,000 and 8,000 | 21,836 | 3,122 | 205 | 9.9 | 61.1, 78.6, 85.4% | 304 |
| 12,000; 2,000 and 5,000 | 17,211 | 2,071 | 177 | 8.4 | 58.2, 78.1, 84.4% | 293 |
| 8,000; 3,000 and 8,000 | 14,954 | 3,170 | 179 | 9.6 | 57.2, 76.7, 85.0% | 310 |

Whole records bought next to nothing. On a channel with an input every 50 µs, a rare call's lag hardly stands out however much is recorded.
Shorter following does cost: a rare chain's proof takes a fixed number of rows.

That shows on a busy mesh whose chains can be followed: `generate --services 100 --hosts 38 --rate 2.5e5 --seed 811`, with `simulate --no-stalls`. The `depends` are those with a gain of a half or more.

| code; following | seed; seconds | due calls | `depends` | indirect ones |
| --- | --- | --- | --- | --- |
| 612a58a6, before all this; 8,000 and 32,000 | 3; 420 | 87.7% | 51.7% | 35 of 85 |
| 4d68a5f3; 4,000 and 10,000 | 3; 420 | 88.9% | 44.5% | 24 |
| 177ae9dc; 8,000 and 32,000 | 2; 300 | 84.8% | 27.8% | 7 |
| 177ae9dc; 8,000 and 12,000 | 2; 300 | 83.1% | 26.3% | 7 |
| 177ae9dc; 4,000 and 10,000 | 2; 300 | 84.4% | 25.8% | 6 |

**So on hosts with over 2,000 requests and calls a second, `depends` come later, by 2 to 7 points at equal times.** We took that for 44% fewer rows, at about a microsecond each. The first pair of rows also differs in how long steps are kept, which was not run apart.
Following only the requests that have an unproved call would get both, but the agent would have to choose them.

## Each other change

| change | gain |
| --- | --- |
| Leads, queues and samples for gains read a process in one span of every 400 messages that it has, and at least once a minute | From 31% of the time to 7 to 10%, by the profiles. It was not timed apart from the ration |
| Sorting in buckets; indexing only the replies that rows name; pairing no answers of a service that calls nothing; joining trials only where a test bets | 10.2 to 7.9 ms in the second minute, with the same map |
| Rarer summaries of lateness, room reserved for ways, and a prefetch | 14.1 to 13.5 ms, which is within the noise. The summaries had been 5% of the samples, and the prefetch showed no gain |
| Steps are kept only as long as their callee's relays have needed, and reports are kept as bytes | Memory levelled at 530 MB for 94 hosts on two detectors, from 115 s on. Not measured apart |
| Each open call is paired with about 32 callees at a time | A service's work no longer grows with their square. No gain in time at Kestrel's shape |
| tcmalloc in place of glibc's allocator; jemalloc; mimalloc | 9.1 ms to 7.0, 7.8 and 8.9, with 13, 11 and 16% more memory |

At 4d68a5f3, which has the ration, the sampling and the cap on pairs, a quiet mesh with up to 100 callees for a service (`generate --services 400 --hosts 150 --rate 2e4 --seed 812`, 15 minutes) had 92.4% of its due calls and 38.7% of its strong `depends`, against 92.6 and 39.6% before.

A quiet service costs 0.16 millicores in its third minute, with most of its calls open. Exported flows cost 134 ns a record: `bench exports --seed 7304 --services 1000 --hosts 400 --rate 5e5 --spans 8 --delay 10 --detectors` gave 2.3 million a second to detectors that took 0.31 cores, and were 2.6 s behind at the end.

**Not mended.** The benchmark names a pooled message differently at its two ends, so no chain crosses one. Climbing chains was 15% of the analyzer's time there, and 14.5% in `simulate`, whose names agree. So the profile is true, though the benchmark's `depends` are mostly direct.

## The budget

A pass may take three quarters of a span on each core. If earlier passes say that it would take more, its tests do only a share of their work.

| option | verdict |
| --- | --- |
| Turns of minutes, written into the plans | Not built. A chain needs all its services at once, so all hosts would have the same turns, and the load would come in bursts. Plans also act 15 s late |
| Leaving out whole hosts' spans | Not built. A chain through four hosts would get the fourth power of the share |
| Stopping tests when a deadline passes | Not built. What is left out would depend on how long the same span's records took |
| **Services take turns by a hash, and following is cut to the start of each span** | Chosen. Windows that all begin with the span overlap, so a chain loses only the share. A low share also lowers the ration |

**Why it is sound.** A bet has a mean of 1 whatever its stake, as long as the choice to make it doesn't depend on its coin. The share is fixed before any record of the pass is fetched, from the number of spans due and the time that earlier passes took.
Turns are a hash of the span's number and the service's. A shorter window is what the agent would have made of a shorter order. The ration follows from earlier spans' counts. Only the estimates choose by the span's own size, and no proof rests on them.

On one saved feed, whose agents can't follow a lower ration:

| share | ms | recall at 3 minutes |
| --- | --- | --- |
| 1 | 12.7 | 85.5% |
| 1/4 | 8.2 | 46.6% |
| 1/16, at first | 7.6 | 10.4% |
| 1/16, once it followed only one span in four, and paired only what was tested | 6.2 | 11.8% |

**So half of the work can't be shed,** and a detector with under half of the CPU that it needs still lags until its agents ship less.
Two real detectors that needed 13% of a core each were held to 6% for 100 s, before the last row's change. They shed 94%, their lag went from 14 to 26 s, and their memory from 213 to 225 MB. Within 20 s of the limit's end, the lag was 3.8 s. No claim was false.

## What stands between this and the limit

A message costs 350 to 600 ns on the crowded machine, with its share of the traces, against an aim of 60. The profile is now flat: allocation is 9%, and no other function has over 5%.
A host's span has records of many pairs of addresses, each with three vectors, and each relay is several protobuf messages that three briefings in a row repeat. Flat tables for both would be the next step.

## Beside 0.5.0, at Kestrel's size

`ripplemesh bench pipeline --cores 12 --seconds 180 --beforehand` ran alternately on a quiet machine. Only two runs of each fitted in the time, and only the first of each read its records back. No claim was false.

| | 0.5.0 | f6e5a2e5 | aim |
| --- | --- | --- | --- |
| Cores in the third minute | 11.9, 11.9 | 5.9, 7.0 | 4.8 |
| Of those, detectors | 4.9, 6.2 | 3.2, 3.8 | |
| Lag at the end, s | 69, 29 | 5.1, 5.4 | |
| Slowest 1% of acknowledgements, ms | 7,846, 2,646 | 92, 139 | 20 |
| TB a day | 19.2 | 2.95 | 3 |
| Due calls proved | 74.5%, 79.0% | 78.1%, 78.0% | no lower |

0.5.0 filled its 12 cores and fell behind, so it would have needed more.

A later try at three runs each, of 6ff57dd6 and 798d02c9, **gave no figures,** so the table above is still all that we have. We had allowed too little time:

- With `--seed 21 --feed FILE`, both commits simulated their 180 s side by side on 32 cores, after about eight minutes of building. 798d02c9 took about 12 minutes, and 6ff57dd6 had not finished when we stopped it about 14 minutes in. No timed run began.
- `bench exports --seed 7304 --services 1000 --hosts 400 --rate 5e5 --spans 3 --delay 10 --nfcapd` ran three times for each commit, and all six runs passed our limit of 85 s. Our filter lost their output, so we don't know how far they got.

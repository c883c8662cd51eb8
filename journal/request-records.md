# Recording requests: the format, thinning, and who reads what

## The problem

Kestrel has 10 million requests a second beside 2 million connections. Each request has a reply and two ends, so that is 40 million messages
a second, where 0.2.0 stored 2 million records. All roles but the agents were to fit in 10 cores, with 5 as the goal. All figures are single
runs with seed 1 on a 32-core AMD EPYC virtual machine. Two such machines differed by a third on the same code, so compare only within a table.

## The format

0.2.0's adaptive bit columns decode in 40 ns a flow, which would be 1.6 cores for the messages alone. So messages got a code of their own:
blocks of 16 values of one width, unpacked with constant shifts. We did not build the adaptive code for messages. A message's 32-bit name
looks incompressible, but on one connection it grows by the last message's size, so it is stored as that step. This is why the agent must not
hash it. A pooled message takes under 4 bytes, and a record 7.2 on Kestrel's mix. Decoding messages is about 1% of the cluster's time.

Where an agent records requests, the detector needs connections only to list clients that send nothing. "Refused" went into the route's tag
for that reason: the detector reads each route's row count and skips the rows.

Our first ingest benchmark made every request a trial, as 0.2.0's did, and gave 12.0 bytes a record on a 200-service mesh. A trial on a message
that was thinned out must carry its own time and name. The engine asks for at most 100 trials a second of a rule, and with that it was 6.4.

## Sending everything, or thinning

`bench pipeline --cores 10 --seconds 30`, 11 million requests a second. Cores are CPU seconds for each second of traffic.

| | every request | 2,000 a channel and span |
| --- | --- | --- |
| Million records for each second of traffic | 26.6 | 15.4 (9.6 once all plans have arrived, from `bench ingest`) |
| Collectors, detectors, the rest: cores | 3.4, 5.4, 0.8 | 2.3, 3.9, 0.7 |
| All | 9.6 | 6.9 |
| Due calls after 30 s | 44% | 37% |

Thinning stays. It saves over a quarter of the CPU and 60% of the disk. The recall figures are not a fair comparison, because the slower run
gave its plans more real time to arrive. `--channel-limit 0` still runs the other way.

## The roofline

For each second of thinned traffic there are 69 MB of batches and about 11 million messages. The floors are estimates, not measurements.

| role | what it cannot avoid | floor, cores | measured |
| --- | --- | --- | --- |
| collectors | TLS four times, two writes and a read, at about 1 ns a byte each | 0.5 | 2.3 |
| detectors | TLS once, and about 25 ns to decode, merge and scan each message | 0.4 | 3.9 |

Collectors are spread thin over gRPC, the kernel and TLS. Detectors are far from their floor because of learning lags, which grows with the
pairs of channels and not with the records.

| share of all samples | first profile | after the two fixes below |
| --- | --- | --- |
| Fitting lag laws | 15% | 6% |
| Filling lag histograms | 13% | 18% |
| malloc and free | 10% | 9% |
| Merging channels by time; decoding them | 1.6%; 0.6% | 2.4%; 0.9% |

- **Fitting.** Most pairs are unrelated, yet each bin took up to twelve square roots. A χ² bound that needs none now rules out whole histograms
  and most bins. On 4,000 random histograms, a fifth of them related, it gave the same 771 laws in 2.8 µs a fit in place of 8.9. The engine
  also began to refit less often between the two profiles.
- **Sockets.** The planner worked out a callee's sockets from the catalog for every rule in every round. The catalog now does so once. A round
  fell from 1.2 s to 0.23 s, but the leader's handling of plans changed at the same time, so we can't say how much of that is this.
- **A wrong guess.** HTTP/2 frames of 256 KiB seemed to raise ingest from 8.9 to 15.4 million records a CPU second. The first run had paid for
  touching a new machine's memory. With memory warmed, it was 11.2 without them and 10.7 with. The commit is "Send batches in larger HTTP/2 frames".
  Raising malloc's mmap and trim thresholds did nothing either: 15.3 against 15.4.

The goal of 5 cores is missed. The next gains are in the histograms' sampling, and then in another allocator.

## Reply trials

Every detector read and decoded every server's reply trials, so that work grew with detectors times estate. Having a detector read only the servers
that its hosts call does not help, since a few hundred hosts call nearly all of them. Having collectors decode and filter would put the decoder on
their path. Instead the agent writes a table for each client address, and a collector indexes those once and hands out the bytes. Each trial
crosses the network twice, once from each copy, however many detectors there are. The price is that a piece which no single collector holds whole gives
no trials, which costs power and biases nothing.

## A hot host

Services, streams, bets and learning run in parallel once a span has 200,000 messages, and a test checks that the report is the same byte for byte.
We did not split a host between detectors: three hosts with a million requests a second between them took 0.6 cores. A first try with only 10
services took 0.18, but it made almost no trials and proved nothing, so it was no fair test. Bets cost trials
times outputs in the law's window. With a trial on each of 12,000 requests a second a span took 0.7 CPU seconds, so the cap on trials matters.

## What the benchmark can't do

The simulator does not make 11 million requests a second in real time, even when encoding runs beside it. A run of 150 s did not end within its time limit.
Before the two fixes, on cold memory, a run of 90 s took 11.4 cores and found 71% of due calls with none false.

## At full pace

`bench pipeline --beforehand` simulates first, under an engine of its own, and then sends in real time. That showed what the slow sender had hidden.

| cores, in single runs on a quiet machine | collectors | detectors | all | the detectors' lag at the end |
| --- | --- | --- | --- | --- |
| "Give a large estate several shards on each controller", 12 cores, 60 s | 2.9 | 5.2 | 8.8 | 4.9 s |
| "Pass shares through the leader in runs of bytes", which has the second market, 10 cores, 75 s | 2.3 | 5.9 | 8.7 | 46 s and rising |
| The same, with 2 million connection records a second and nothing else, 45 s | 1.2 | 3.1 | 4.8 | 5.7 s |
| 0.2.0 on as many records | 0.9 | 1.5 | 3.0 | 3.2 s |

In the second run the detectors finished three quarters of the spans, so they needed about 8 cores. In the first, filling lag histograms had 22% of their samples, `malloc` 9%, fitting 8% and betting 6%.

## 0.2.0's figures, for comparison

| 2 million records a second, connections only | |
| --- | --- |
| Collectors, detectors, controllers and etcd: cores | 1.06, 2.29, 0.63; 4.0 in all over 600 s |
| Bytes a record; million records a collector's CPU second; the same for `nfcapd` | 5.8; 15.0 to 15.7; 3.9 to 4.3 |
| Slowest 1% of acknowledgements | 33 ms; 246 beside `dd` syncing 1 GB at a time; 973 with real-time tasks on the disk's interrupt core |
| Nine collectors on one core | 9.8 million records a second, and about 800 ms for the slowest 1% |

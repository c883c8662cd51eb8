# What a collector spends its CPU on

## The problem, and the limit

Collectors took about 2 of the 8 to 9 cores of `bench pipeline`, where all roles must fit in 4.8. One site of Kestrel is 500 hosts on three collectors, so we measured that, on three cores that the sender and compilers shared:
`bench ingest --seed 1 --sites 1 --services 1333 --hosts 500 --rate 3.3e6 --channel-limit 200 --seconds 15 --saturate-seconds 0`. All figures are single runs.

That is 10 MB a second. Decrypting, checking, forwarding and writing it twice should take about 0.03 cores. The collectors took 0.33, so **the cost is for each message, not each byte**: 1,000 heartbeats and 130 batches a second.
With detectors reading too, the event loop had 75% of the samples and the committer 13%. Our own code had 6%, the kernel 41%, gRPC 22% and TLS 14%.

## What we tried

| change | cores | slowest 1% of acknowledgements | verdict |
| --- | --- | --- | --- |
| None | 0.331 | 32 ms | |
| A collector's agents send their heartbeats together, in two groups, by the wall clock (98fff357) | 0.286 | 34 ms | Kept. We had guessed a third, and got 14%. Two groups keep a burst of 500 agents to about 15 ms, by computation |
| Keep up to 48 idle threads for reads, where gRPC kept two | Not measured alone | | Kept. A profile showed threads starting and ending for detectors' reads |
| Bound each connection's read buffer to 64 KiB (ddb1508c), with `--channel-limit 0` | 0.79 against 0.70 | 878 against 207 ms | Dropped. It was meant to save memory, and the peak was 703 against 525 MiB, at a load near 250 |

The slow acknowledgements of `bench pipeline` are a shortage of CPU, not the collectors' own wait. All nine collectors and 1,500 agents on the same three cores gave 4.2 s.

## What is left

After the change, syncing and writing have 22% of the samples, and answering agents 8%. Most of the rest is gRPC's and TLS's reading and the calls that carry second copies.
We did not build these:

- A lasting stream to each peer, in place of a call for each group of batches.
- A transport of our own for agents, on TLS alone. It would remove gRPC's share and much of malloc's, about a third in all.
- A longer pause between commits. It would trade away the 50 ms target for acknowledgements.

At 15,000 hosts, a collector's peak memory grew from 0.5 to 2.1 GB in four minutes. The read buffers were our only guess, and the run above did not bear it out, so **that is untraced**.

The [next attempt](collectors-at-ten-times.md) took up these leads.

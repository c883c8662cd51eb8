# Collectors at ten times Kestrel: what gRPC leaves to gain

## The problem, and the limit

At ten times Kestrel the collectors took 30 cores for 0.71 GB a second, and may have 12. The limit is about 4 ns a byte and 0.05 millicores a host, which makes 4.4 cores. The slowest 1% of acknowledgements took 146 to 411 ms at Kestrel's size, and the target is 20.

**Both targets are missed.** The collectors' CPU fell by about 15%, and the tail by about half.

All figures are from four or five cores of a machine at a load of 20 to 200, where the same work's CPU time varied by 1.5 times. So a single change of a few percent could not be told from noise, and we counted system calls and page faults where we could.

- **P** is one site of Kestrel: `bench pipeline --seed 7301 --sites 1 --services 1333 --hosts 500 --rate 3.3e6 --seconds 45 --beforehand`, with 23 MB a second.
- **H** is hosts alone: `bench ingest --seed 1 --sites 1 --services 500 --hosts 1000 --rate 1e4 --seconds 15 --saturate-seconds 0`.
- **B** is bytes alone: `bench ingest --seed 1 --sites 1 --services 300 --hosts 100 --rate 7e5 --seconds 5 --saturate-seconds 5`, which gave 12 ns a byte with no reader.

| P | 581792f2, two runs | with the changes below | and with reads of many hosts at once, five runs |
| --- | --- | --- | --- |
| Collectors' cores | 0.77, 0.72 | 0.66 | 0.60 to 0.66 |
| Slowest 1% of acknowledgements, ms | 199, 174 | 81 | 66 to 122 |
| Page faults a second | 3,700, 4,900 | 820 | 890, in one |

Three of those five runs are among the trials of the tail below.

## Where the time goes

| share of the samples | P, afterwards | H, before | B, before |
| --- | --- | --- | --- |
| The kernel | 43% | 35% | 44% |
| gRPC, protobuf and their locks | 19% | 32% | 12% |
| Copies and malloc | 16% | 9% | 20% |
| TLS | 12% | 13% | 18% |
| Our own code and checksums | 7% | 9% | 6% |

By task, P's commits have 24% of the samples, reads of all kinds about 10%, and the event loop nearly all the rest. No function of ours has 1%.

## What we kept

| change | what it gains by itself |
| --- | --- |
| Readers of collectors tune gRPC's windows | A read of 4 MB in replies of 256 KB takes 1.3 round trips, and 17 without it. Replies had 1 MiB before, which would take about 5. This was measured on the same library from Python, and not in a cluster |
| A call to a peer starts 5 ms after the last, and not 50 | Not measured. It can show only where a call takes over 5 ms |
| A stream's certificate is looked up once, and only sessions that owe an answer are visited at each tick | About 4% of H's samples |
| Second copies share their batches' bytes, and freed memory is kept | Four fifths of the page faults. The two were not measured apart |
| A heartbeat is answered before the next message is awaited | By a count of packets, a third of the heartbeats cost a second one. Not counted afterwards |
| The collectors take turns to count the site's batches, and learn the counts from each other's states | By arithmetic, a site of ten makes 0.5 listings of itself a second, where it made 1.25 |
| A collector's state no longer walks every host and copies the list of every log | Not measured. It showed only in the profile at full size |
| A collector may leave out the reply trials of its second copies | Half of the trials' bytes, by arithmetic |
| New plans are joined outside the event loop | About 17 ms in each of P's spans, by the profile |

**The window was the one large find.** We had set the streams' windows to 4 MiB and turned gRPC's tuning off, and took it that the connection's window followed. A proxy that delayed each packet by 50 ms and listed the frames showed that it stays at 64 KiB.
Any longer message waits a round trip, and one more for each MiB. Loopback hides that, and at full size a write took 30 to 100 ms beside a sync of 1.2.

Collectors' own servers still have the small window. Tuning pinged an agent at 9 of its first 20 heartbeats, and 4 MiB for each of a thousand agents would undo the limit on the backlog.

## What failed, or was not built

| idea | result |
| --- | --- |
| gRPC's switch `flow_control_fixes` | One run showed half of the packets, and we kept it. That run had been starved of CPU, so its heartbeats had merged. Alone, H sent 33,200 packets without it and 33,900 with it. Removed |
| At least 4 ms from one commit to the next | 20% fewer syncs, and the same CPU: 5.4 and 5.2 s against 5.4 and 5.0, side by side. Dropped |
| Two more threads that read sockets while the loop is over 60% busy (6e5e2c8d) | Flat out, 6.8 to 10.6 million records a second with them and 7.0 to 10.5 without. But the machine's host was taking a third of its CPU, and the loops were never full. **Undecided**, and reverted |
| Pushing pieces to detectors | **Not built.** Once a read covers many hosts, all of `Read` is under 8% of the samples. A push must still encrypt and send, so it could save about 3%, and would move that work onto the event loop |
| A lasting stream to each peer | **Not built.** Making and serving the calls is 10% of the samples, much of it their bytes. 0.5.0's collectors would need the calls beside it |
| One heartbeat a second | Not built. The permit of 1.5 s, the plans' freshness and the list of served hosts each count on two |
| Giving a plan only to the collectors that may need it | Not built. Taking plans is about 1% of P's samples, and an agent may turn to any collector |

Each heartbeat also brings a second packet from the agent, which widens the window for the next answer. gRPC 1.51 sends it whenever a read is posted. Posting the read only with the next heartbeat would save it, but would put off new plans by up to 0.5 s.

## The tail

These are single runs of P with the cluster on four cores and the sender on a fifth.

| | slowest 1%, ms | longest lag, s | recall at 45 s |
| --- | --- | --- | --- |
| As it is | 122 | 6.6 | 48.4% |
| Detectors at nice 10 | 66 | 6.1 | 49.0% |
| Collectors' threads ask the scheduler for slices of 0.2 ms | 68 | 6.6 | 48.5% |
| Seals spread over 3 s, not 1.5 | 83 | 8.2 | 46.8% |
| All three | 225 | 9.0 | 46.7% |

The last row shows that the machine's other work decides these figures, so none of the three was kept. The spread has a sure cost, since every proof comes 1.5 s later.
At full size, writes took two to three times as long within the burst as outside it, so there it may still pay. With no detector and 14 MB a second, the slowest 1% took 43 ms.

The tail while a machine fails at peak was not measured again.

## What stands in the way

Half of the CPU is gRPC's and OpenSSL's handling of small events, with cold caches. By the shares above, a transport of our own on TLS alone would take 41% off the bytes and about half off the hosts, and would come near 12 cores. That is an estimate.
It would need gRPC beside it for as long as any agent of 0.5.0 runs, and its own renewal of certificates, revocation and tests under faults.

No benchmark includes [thinning](keeping-what-is-read.md), which would take about 3 cores at that size, or the scrub, which would never rest. The restorer still lists the whole site once for each collector and minute.

## Exports

`bench exports --seed 7304 --services 1000 --hosts 400 --rate 5e5 --spans 6 --delay 10 --nfcapd` gave 2.07 million records for each CPU second, against nfcapd's 3.26. That is 0.63 times, where the target is 2.
Three copies of structures that had just been written in pieces stalled the processor, for about 10% of the samples. We removed them, but **no gain was shown**. At 0.6 million records a second, while the machine's host took a third of its CPU, both builds gave 0.67 million side by side, and nfcapd 1.55.

Twice nfcapd would be 150 ns a record. Receiving the datagrams takes 50, and two synced copies of a record's 12 bytes take about 140 at B's rate, before anything is decoded. nfcapd writes one copy and syncs nothing.

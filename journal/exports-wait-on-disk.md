# Exports wait on disk, in one log with a chain for each piece

This log was [replaced after 0.5.0](exports-are-stored-first.md).

## The problem

A profiler (a model) ran `bench exports` with the default `delay_seconds` of 90, where the benchmark had always set 5. At a million records a second from one router, the collector kept 34%, and no metric moved.
Every record waited in memory until its span was sealed, 20 bytes for each watched end, and past 67 million they were thrown away. The log on disk was only a copy for crashes, and was never synced.
In a second run one burst lost 0.4% of the datagrams, and 81% of the spans were incomplete: a gap voided the templates, which the benchmark never sent again.

The wrong assumption was that the delay is short. The limit was sized for 5 to 10 s, and so was the benchmark.

## Options

Only the last was built. The others' numbers are computed, for a router's million records a second at 90 s.

| option | memory | why not |
| --- | --- | --- |
| Raise the limit | 3.6 GB, and 96 GB at 5 million and 480 s | It moves the line |
| Log raw messages, and decode them when their span is due | none | 38 bytes a record. Loss, clocks and lateness must be judged on arrival, so all is decoded twice, and old templates must be kept. With delays that differ, each span's records are spread over all files |
| Store batches in the replicated store at once, and only the seal later | none | Two copies from the start, which is its real merit. But the two directions and repeats of a connection must then be merged by every reader, and a host's span becomes 50 batches of about 70 records, where a batch under a thousand costs more a record. At 4,096 batches a piece it also caps the delay |
| A file for each span, as before, read back at the seal | none | A long connection touches 18 spans, so a round needs up to 18 syncs. Hosts are due at different times, so each file needs an index too |
| One log, with a list of extents for each piece in memory | 23 MB, and 860 MB after an hour without a peer | It still grows with the delay |
| **One log, in which each entry names its piece's previous one** | 56 bytes a piece | Chosen. A damaged entry also costs its piece's earlier ones, which are counted |

The log is the queue between placing and sealing. So sealing got its own thread for nothing, and a store that refuses now makes the log longer, where the outbox used to drop batches past 512 MiB.

## What else had to change for all records to be kept

- **A loss leaves the templates standing.** Voiding them bought little: IPFIX doesn't count templates in its sequence, so a lost message that held only a template was never noticed anyway. RFC 7011 (8.4) lets an exporter reuse an ID only after three of its resend periods.
  The price: an exporter that breaks this rule in the very datagram that is lost is misread until its next resend, which spoils all spans that are still open. With resends each minute and a delay of 90 s, that is all that were misread. With a delay of 10 s it is not.
  We considered holding spans open until the template returns, but a router's default of 30 minutes is longer than detectors look back. A jump to a lower number now always counts as a restart, which does void them.
- **A loss is an interval,** from the export time of the last message before it. It used to spoil every unsealed span, even one that only waited for another exporter. It still spoils a whole delay's worth, since the lost records may be that old.
- **A loss no longer costs the starts that came.** A server's record whose client's record was lost made the whole piece untimed, and so turned all its starts into counts. That protects tests, but an incomplete piece is never tested.
- **An exporter's first starts are kept on trial.** They used to count as coarse until the clock was proved fine, so every run lost the starts of its first span: `share_stored` was 83% of six spans, and is now 100%. The verdict is now applied at the seal.
- **An overtaken datagram** read as a loss, a restart and another loss. It still spoils its spans, but is not counted as lost, and voids nothing.
- **The last catalog is saved.** A collector that restarted while no controller answered could hold a million records, one second's worth.
- **Exporters' templates are synced on another thread.** 1,500 files with two syncs each stalled the decoder at a first start.
- **A full queue of flows with no known client** now asks the servers that were already found, before it gives up.

## Results

`bench exports --seed 1`, with the default delay and `rmem_max` at 4 MiB, on 3 cores of a machine whose load was up to 48. These are single runs, not alternated. 0.3.1's `ripplemap` ran under the new benchmark.
CPU figures are millions of stored records for each CPU second, and ours count three collectors, idle for the last 100 s.

| code | records a second | beside it | stored | spans complete | peak MiB | ours | nfcapd |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.1 | 1.01 M, router, 300 s | the row below, and four test clusters | 35.5%, and 1.7% only counted | 23% | 2,371 | 0.74 | 3.44 |
| the log | the same | the row above, and those clusters | 99.92%, the rest counted | 67% | 497 | 1.77 | 3.59 |
| the log | the same, stopped half way | `perf record` | 28,404 lost, and counted | not read | 523 | | |
| the log, and the queue in blocks | the same | a build at idle priority, and ordinary builds and tests once all was sent | 100% | 100% | 250 | 1.39 | 2.92 |
| the log, before remembering sockets | 1.88 M, router, 30 s | a small cluster | 100% | 100% | 273 | 1.53 | 3.92 |
| the log | 1.01 M, 1,500 exporters, 300 s, read from its metrics | a full build, and two other benchmarks | 0.26% lost at the socket, and counted | 63% of those sealed | 777 | | |

**A wrong guess.** We blamed the second row's loss on crowded cores. It came again on quiet ones, and both times memory had jumped by about 300 MiB. So placing had stalled for seconds, and the receiver's queue had filled.
That queue was one string, which the receiving thread copied to grow, while the socket holds only about 0.1 s. It is now in blocks of 1 MiB, up to 1 GiB. We did not find what stalled the placing thread: its write to the log is the only call that can block.
The last run's memory shows no such stall, so it doesn't prove that the blocks ride one out. The 1,500 exporters were not run again.

The last row shows what stays: with a delay of 90 s, each loss costs its exporter 20 spans. Only a shorter timeout or TCP makes a loss cheaper.

Remembering which sockets are services' removed the catalog's look-ups, 22% of the samples, from the profile. Part of that moved into `Assembler::Receive` (21% before, 33% after), and we did not time the change by itself.

## Toward 5 million records a second

We are at half of nfcapd, and the target is twice. At a million records a second, placing took 58% of the collector's samples (0.42 cores), sealing 23% and receiving 11%. So one placing thread tops out near 2.4 million. None of these steps is built:

1. Place by route, not by record. One look-up of the two addresses and the server's port can give the orientation, both hosts and a channel's number. That replaces most of `Assembler::Receive`.
2. Log that number in place of the addresses, and join the two directions of a connection within a round. A start then takes about 10 bytes once, not 20 twice, and the sealer need not hash it again.
3. Rename spent log files in place of deleting them. Zeroing fresh pages was 7 to 11% of the samples. An entry holds its own position, so stale bytes already can't pass for new ones.
4. Run several sealers, by host: a piece needs only its own chain and its host's carry. Run several placers too, by exporter or, for one router, by message after the sequence check. A piece then has a chain for each.
5. Write the log on a thread of its own, so that a stalled disk doesn't stop decoding.

## Deleted

The limit of 67 million waiting records and its cause `too many records`; the outbox's bound and `export_dropped_batches_total`; the file for each span with its adoption of late pieces' files; the news that each open piece kept of what it had logged; the rule that a gap voids templates.

## The stall

We traced the placing thread's writes with 1,500 exporters at about 3.7 million records a second, on busy cores. The slowest took 0.12 s, and the collector had 330 MiB at the end, yet 4% of the records were lost, all at the socket.
So in that run it was not the disk: the receiving thread didn't come back within the 35 ms or so that the socket held. We didn't trace why, and the earlier stall of seconds did not recur.

No thread can promise that on a shared machine, so the kernel now holds more. It deals the port's datagrams at random to 32 sockets, and its stamps restore their order.
Its default, a socket for each sender, needs no sorting but does nothing for one router. A forced buffer or a real-time priority would need privileges that collectors don't have.

| a million records a second, one run each | one socket | 32 sockets |
| --- | --- | --- |
| A router for 20 s, with the collector stopped three times for 0.7 s | 9.0% lost, and no span complete | None lost, and all complete |
| 1,500 exporters for 60 s, both runs at once on four cores | None lost, in 33.4 CPU seconds | None lost, in 35.2 |
| 1,500 exporters for 300 s, beside both runs of the first row | Not run | None lost. 0.07% of the spans were incomplete, and we didn't find out why |

## Two directions as one

Two changes were made together, and not timed apart. A connection's two records, if they are neighbours, whole and brief, are placed as one, which halves what is placed, logged, read back and sorted. And a template with only the usual IPv4 fields gets a copy of the decoder without the other fields' branches.
The benchmark sends every pair as neighbours, so an exporter that doesn't will gain less.

`bench exports --seed 1`, 1,500 exporters, single runs on three cores that the sender and compilers shared. All records were stored, and all spans complete.

| code | records a second | spans | million for each CPU second | nfcapd | peak MiB |
| --- | --- | --- | --- | --- | --- |
| Before | 3.7 million | 6 | 2.16 | 2.72 | 501 |
| After | 3.7 million | 6 | 2.61 | 2.72 | 282 |
| After | 5.1 million | 2 | 1.90 | 2.48 | 251 |

So we are near nfcapd, and far from twice it. The last two rows differ by 59 million records and 15.4 CPU seconds. That suggests 260 ns a record, and about 14 CPU seconds that three collectors spend in the two minutes whatever the load.
Twice nfcapd would be about 185 ns with that idling included. In the last row's profile no function had over 7%: placing had 6.3%, decoding 5.6% and zeroing pages 4.3%. Steps 1, 3, 4 and 5 above remain.

A run of five minutes at a million records a second **failed**: 85% were stored, 43 million were counted as dropped, and the collector reached 3.3 GiB. We had started 24 other collectors and two system tests on its three cores, with the machine's load near 200. It was not repeated on quiet cores, so that target is unproved for this code.

The plan, by expected gain: cut the [idle cost](idle-collectors.md), and stop visiting every open piece ten times a second. Then place by route, reuse the log's files, and encode flows without the five columns of 64-bit values that each batch now builds.

## Short paths for the usual record

At 4.9 million records a second, `memcmp` had 7% of the collector's samples. No code called it by name: after a long chain of conditions g++ takes a block for cold, and stops inlining the comparison of two addresses.
Placing had 10%, decoding 7%, judging the exporters' clocks 3% (mostly `remainder`), and zeroing the log's fresh pages 8%.

Five changes were made together, and not timed apart. Addresses are compared first, in small functions. A whole pair goes straight to its pieces. The usual template has a decoder without branches. A clock that is resting skips the rest of its message. The sockets are read 64 datagrams at a time, every 8 ms.

`bench exports --seed 1 --rate 1.35e6 --spans 6`, one run each under `perf`, on three shared cores. Both kept every record, with all spans complete.

| code | collectors' CPU seconds | million records for each | nfcapd in that run |
| --- | --- | --- | --- |
| Before | 45.4 | 3.26 | 3.81 |
| After (4d6c319e) | 39.0 | 3.80 | 2.87 |

The gain is 14% of the CPU. The ratio rose from 0.86 to 1.32, but most of that is nfcapd's own spread, so **twice nfcapd is missed**.
That would be 130 to 175 ns a record, and we take 260. Ours includes 100 s of three idle collectors that wait out the delay, and nfcapd's has no such wait.

# The flow store

## The problem

Two million records a second must be synced on two machines before they are acknowledged, kept for a day, and read
back within seconds by host and span. A detector must know that a span is whole, since a test on part of one can confirm
a false edge. All of that had to cost less than half of what `nfcapd` spends on one unsynced copy.

All figures here are from one 32-core virtual machine that was running other heavy work, with the load average given
where we noted it.

## Why not a message broker

NATS JetStream is the closest thing off the shelf: replicated, with deduplication by message ID. We gave it the same
encoded batches, on three servers with nine streams of two replicas (`mesh/alternatives` in commit d26d693). We wanted
`sync_interval: always`, but Debian's 2.9.10 predates it and we could get no newer build. So these figures have **no sync
before the acknowledgement, no TLS, and 192 connections** in place of 1,500, all of which favour JetStream.

| Million records for each CPU second, both copies | A second in a batch | A span in a batch |
| --- | --- | --- |
| JetStream, three seeds (load about 45) | 4.2, 4.4, 3.5 | 7.9, 8.4, 8.4 |
| Collectors, with sync and TLS | 4.4 to 5.9 | 15.7, 11.3, 13.2 |

It is a good log, and with small batches the two are close. But it would still need a process in front to check that an
agent reports only for its host, an index by host and span, and the seals. Each of those reads every message again.

## No consensus

Batches are immutable and named by their source, and nothing depends on their order. So the store is a set that only
grows, and any two collectors can take any batch. There is no leader to elect after a failure and no placement to record.

That decided three other things.

- **The reader proves completeness.** It merges the collectors' inventories and checks them against the seal. The other way
  is to have a collector vouch for a span, which needs it to know that it isn't stale. A disk restored from a snapshot
  can't know that. Only `flows query` has to show that nothing is absent, and for that collectors report `caught_up`.
- **Repair keeps no state.** A collector draws a new epoch whenever it may have lost something, and its peers then compare
  inventories again. A record of which peer has each second copy would spare that, but is one more thing to be stale.
- **Logs are cut by the span's minute, not by arrival.** A retry always lands in the same file, so one minute's index is enough to
  refuse duplicates exactly. An index of the whole day would be about 29 million entries for each of 9 collectors, at 1,500
  batches a second. Late batches cost a sync for each minute that they touch, so a message carries at most 64.

## Where the CPU went

We guessed that bytes would dominate: TLS, checksums and the page cache. The first profile had the copy into the page
cache at 3% and OpenSSL at under 10%. The cost was in each message, and most of all in waking threads. One run each:

| Step | Cores at 2 million/s | Million records/CPU s, flat out | Load |
| --- | --- | --- | --- |
| First version | 2.50 | 4.4 | about 15 |
| Only one thread polls sockets; Abseil's deadlock detector off | 2.39 | 5.9 | 32 |
| Syncs 20 ms apart, not 5 | 1.70 | 5.9 | 40 |
| 15 ms, and a fixed HTTP/2 window | 1.66 | 4.4 | 58 |
| The same, with a span in a batch | 1.17 | 15.7 | 43 to 60 |

The load moved these more than some steps did, so we trusted counts over times. The fixed window cut one collector's
`sendmsg` calls in 3 s from 4,278 to 2,381: gRPC's tuning had answered most messages with a ping. Debian builds Abseil with the
deadlock detector on, and its graph took 3% by itself. Spacing the syncs took the median acknowledgement from 6 ms to 23.

The last row is a change to the benchmark, not to the collector. Replaying one-second batches 15 times too fast models
22,000 agents, not busier ones. With small batches the collectors only matched `nfcapd`, so
[agents now send large ones](scale.md#batches). The next gain would be to leave gRPC for a bare TLS stream, as its library takes a fifth of the time. At under two cores for
the whole fleet we didn't think that worth a second transport.

## What went wrong

- **Handshakes collapsed.** On a busy machine, 1,500 agents connecting at once took 24 s, 41 s, and twice never finished in a
  minute. Attempts timed out after 3 s and began again, faster than they finished. Agents now allow 14 s, and connect to their
  next collector ahead of need, so a failover makes no handshake. The benchmark also connects 64 at a time, as one process
  stands for many machines. That wasn't all: at a load of 120 it collapsed again. The likely cause is that late
  answers to pings dropped connections that were already made, so agents now allow 13 s for those too, and the three runs since all
  connected, at loads over 150. A restart of all the collectors under thousands of real agents is still unmeasured.
- **A stalled disk answered heartbeats,** so agents would have kept returning to it. A sync that takes over 3 s now
  makes the collector refuse.
- **Retention by the site's earliest clock** was safe against a fast clock, but one slow clock would have stopped all deletion
  and filled the disks. It now goes by the second latest.
- **Shutting down** destroyed the gRPC server while syncs still owed it answers. The test with random crashes under load found it.
- **Searching for the batch magic after damage** would let an agent hide another host's batch inside its own, to surface after a torn
  write. Frames start with the disk's random number instead.

## What is not measured

A 10-minute run of the whole pipeline, pinned to 8 busy cores, ended after 40 s when the benchmark could no longer reach a
controller. A run at 3 million a second with a collector and a detector killed kept the detectors within 4.2 s of live by
their own account, but at a load of 185 the sender fell far behind, and we stopped it before the read back. Neither counts.

`bench ingest` at 3 million a second with a collector killed **failed its read back**, as the load rose from 120 to 350: a batch
was listed on two collectors, and neither returned it. The likely cause is the 2 s limit on a read, which the benchmark doesn't retry as
a detector does. The data was deleted with the run, so that is not proved. The same command passed at a load of 16 to 20,
and so did the pipeline with its kills at 13 to 31: see [the figures](request-records.md#020s-figures-for-comparison).

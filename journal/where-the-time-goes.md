# Where the time goes at ten times Kestrel

## The question

The last run at this size [fell ever further behind](full-size.md) while its detectors' cores were idle, and the causes that we gave were guesses.
Which phase of a span is late, what do its machines do meanwhile, and why are the last ones last?
One machine can't make a tenth of this load in real time, and loopback hides the waits for the network, so this needs machines.
Three minutes without faults are the shortest run that reaches the third minute's load.

## The method

The main job never ends, so its unit is a span: five seconds of traffic, from their end until a client can read what they proved.
`tools/where_time_goes.py` samples each server's processor, disk wait and counters five times a second beside `ripplemesh bench estate`.
The times are medians over the spans of the third minute. The shares are of all the machines' cores, until 90% of them had finished, or over the whole span if that took longer.
A collector has finished when it has stored 95% of what it stores in those five seconds.

The limit is counted from [the primitives](what-a-collector-spends.md), for the run's own machines. A span is 3.6 GB. At 4 ns a byte for both copies, that is 14 core-seconds, or 0.12 s on the collectors' 120 cores.
It has about 430 million messages. At 60 ns each, that is 0.4 s on the detectors' 72 cores. A round and a version need about 0.3 s. So **the hardware could finish a span in about 0.8 s, on 11 cores.**
The agents add a wait of their own, since they seal a span a second after its end, and take turns in that.

## Before the speed work

This was 581792f2 with `generate --services 40000 --hosts 15000 --rate 1e8 --seed 21`, on 30 collectors of 4 cores, 9 detectors and 3 controllers of 8, and 60 senders of 8.
The machines were virtual, their speeds differ by up to two times, and their network is a tunnel that uses their cores. It is one run, and took 109 core-hours.

**A span took 75 s at the median detector, and that was still growing. The servers used 78.5 cores:** 42 in detectors, 30 in collectors and 6.5 in controllers.

| phase | half, s | 90%, s | last, s | computing | own kernel time | network and others | disk | stolen | waiting | most often last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Storing, from the span's end (on 30) | 4.80 | 5.00 | 5.01 | 14% | 11% | 16% | 2% | 19% | 39% | rm-collector-15 in 2 of 10 spans, with 0.82 times the median's work, at 1.01 times its CPU for each unit |
| Analysis, from the span's end (on 9) | 71.43 | 95.43 | 95.43 | 54% | 5% | 3% | 0% | 8% | 30% | rm-detector-3 in 7 of 10 spans, with 1.00 times the median's work, at 0.96 times its CPU for each unit |
| A shard's round (on 3) | 1.01 | 1.13 | 1.13 | 25% | 3% | 7% | 0% | 3% | 62% | rm-controller-2 in 6 of 10 spans, with 1.00 times the median's work, at 1.00 times its CPU for each unit |
| Publishing, by the leader (on 1) | 1.72 | 1.72 | 1.72 | 40% | 5% | 11% | 0% | 1% | 43% | rm-controller-1 in 10 of 10 spans, with 1.00 times the median's work, at 1.00 times its CPU for each unit |

An acknowledgement took 70 ms at the median, and 531 ms for the slowest 1%.

- **The detectors were busy, and waited too.** They computed on five of eight cores, and fell to one or two at each span's barrier. They analysed 22 to 29 million requests a second, of about 43. The last one had neither more work nor a slower machine: lag adds up, and any of them can be last.
- **Their memory had no bound.** Each had 11 GB after three minutes, and gained 35 MB a second. A fifth of their CPU went on `malloc` and `free`, and the rest of the profile was flat.
- **The collectors' cost is the kernel's.** Their own code and libraries had about a quarter of their machines' busy cycles. Small sends, wake-ups and new pages had the rest. A sync took 3.8 ms, but a write 129 ms.
- **The leader skimmed every plan several times a second,** to spare the hosts that no detector was reading. That was a tenth of its CPU.

**The load was faulty, which makes the lag an upper bound.** Half of the 360 portions were over 5 s late by the end, and a tenth over 35 s, since a portion needs most of a fast core.
Their spans came as backlogs, and at any moment of a span, so the first row says little. We had checked a portion's cost on our own machine, and left no room for slower ones.
Four portions' read-backs timed out, when all 360 read at once. The other 15.4 billion records were read back, and no claim was false. The map had 35.8% of the due calls after three minutes.

## The second question

Analysis now has a budget and reads ahead, hosts ship a ration, and the allocator is tcmalloc. Does the lag stay flat for ten minutes, does memory level off, and do both recover from the loss of a machine and of a site? How far from 48 cores is it?
The senders get 100 machines this time, so that the load is on time.

## After the speed work

This was 177ae9dc with the same mesh, on 33 collectors, the same detectors and controllers, and 100 senders. It ran for 450 s, and then lost three nodes and a site. It is one run, and took 311 core-hours.
The table is of the spans from 300 to 440 s. Nine in ten portions were within 3 s of their time.

**A span took about 12 s at the median: 8.2 until its reports, 1.6 for a round and 2 to publish. That is 15 times the hardware's limit. The servers used 79 cores, where the aim is 48:** 36 in detectors, 34 in collectors and 8.8 in controllers.
These CPU times are of machines that lost 13 to 15% of theirs to other tenants.

| phase | half, s | 90%, s | last, s | computing | own kernel time | network and others | disk | stolen | waiting | most often last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Storing, from the span's end (on 33) | 4.60 | 4.80 | 4.80 | 18% | 8% | 17% | 2% | 13% | 41% | rm-collector-30 in 7 of 28 spans, with 0.81 times the median's work, at 1.04 times its CPU for each unit |
| Analysis, from the span's end (on 9) | 8.18 | 95.85 | 95.85 | 48% | 2% | 5% | 0% | 15% | 29% | rm-detector-8 in 28 of 28 spans, with 0.48 times the median's work, at 1.26 times its CPU for each unit |
| A shard's round (on 3) | 1.63 | 2.62 | 2.62 | 35% | 3% | 10% | 0% | 5% | 48% | rm-controller-3 in 15 of 28 spans, with 0.77 times the median's work, at 1.00 times its CPU for each unit |
| Publishing, by the leader (on 1) | 1.95 | 1.95 | 1.95 | 51% | 6% | 14% | 0% | 3% | 25% | rm-controller-2 in 28 of 28 spans, with 1.00 times the median's work, at 1.00 times its CPU for each unit |

| | before, 90 to 180 s | after, 0 to 225 s | after, 225 to 450 s |
| --- | --- | --- | --- |
| The median detector's lag | 71 s and growing | 7 to 8 s | 8 s |
| The worst detector's | 119 s | 120 s | 121 s |
| Detectors' cores, and peak memory | 42, and 101 GiB and growing | 35, and 52 GiB | 36, and 55 GiB |
| Collectors' cores | 30 | 29 | 34 |
| Controllers' cores | 6.5 | 6.8 | 8.8 |
| GB a second | 0.71 | 0.59 | 0.62 |
| Acknowledgements, median and slowest 1% | 70 and 531 ms | 72 and 718 ms | 65 and 607 ms |
| Due calls proved at the end | 36% | | 53% |

The earlier detectors left about two fifths of their work undone, so their cores don't compare. No claim was false in either run.

- **The tail is two slow machines.** The two detectors whose machines lost 44% and 33% of their CPU shed 94% of their tests, and still lagged by 95 s and by up to 82 s. Five others stayed at 7 to 9 s with hardly any shed, and two had spells of 10 to 19 s.
  Half of a detector's work can't be shed, and the leader balances hosts by their records, so it never moved any off the slow ones. Their lag then passed to whichever detector took their hosts.
- **Memory levels off.** A detector gained 0.1 to 0.4 GiB in the last five calm minutes, where it had gained 2 GiB a minute.
- **The first row measures little.** Agents ship pieces all through a span, so 95% of a span's bytes are in only near its end, whatever the collectors do. The acknowledgements are the better measure.
- **Collectors wait, and are dear.** They compute for 18% of the time, and their machines' kernels and tunnels take 25%. There were 24,000 fail-overs in the calm half, from machines that stalled.
- **Recovery is not shown.** Five of the nine detectors were over 100 s behind a minute after the site's return, where the aim is 30 s within two minutes.
- **We sized the disks too tightly.** They filled in the last minute, 593 portions then got no acknowledgement, and so only 110 million records were read back. This run says nothing about loss.

## What stands in the way

1. **Balance by speed.** Give each detector hosts in proportion to what it gets done, which its budget already measures, and let it drop a backlog's tests. That is the whole tail.
2. **The collectors' transport.** gRPC, TLS and the kernel have [nearly nine tenths](collectors-at-ten-times.md) of their CPU, and no change of ours moved that by over 15%. Fewer, fuller collectors should be cheaper, but these disks forced 33 on us.
3. **Analysis has a flat profile,** with a sixth of it in the allocator and no function over 4%. Only a smaller ration or a flat layout of a span would halve it.
4. **Each of nine shards takes every host's counted calls,** and the leader copies all reports and plans several times. Copying is a seventh of its machine's busy time.

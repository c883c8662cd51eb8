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

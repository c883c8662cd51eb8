# Summing latencies at the source, and shipping what tests read

**The problem.** Detectors summed latencies from shipped messages, and a channel ships about 2,000 requests in a span. So a busy instance was timed in few slots, and one with 5,000 requests a second got no `depends` edge from pulses.
Summing also cost the detectors about 1.6 µs a request, all sums passed through the leader, and every shard read every instance's log. The benchmarks showed none of this, as they didn't pulse.
[The manual](../docs/internals/architecture.md) describes the result. Unless it says otherwise, each figure here is one run on five cores of a machine whose load average was 90 to 240. CPU seconds are good to about a tenth there, and waits are worth little.

## How an agent names a callee

Sums have a stream for each callee, and an agent has no catalog.

| option | why not |
| --- | --- |
| A stream for each address | Streams and their laws multiply with a callee's instances, and the rules for calls in a row need to know that two addresses are one service |
| A stream for each port | In Kubernetes most services have port 8080 |
| The catalog, or an excerpt, in each plan | It changes with every lease, and the agent would need all the rules for owners and addresses as well. A stale copy would give wrong names |
| **The analyzer says how it named the host's last records** | Built. The agent sends the table back, and the analyzer checks it against the span's own catalog. So it is only a hint, and no detector need remember what it sent |

Only the last was built; the others lost by argument. The agent sums only busy services. A quiet channel's sums are larger than its messages, at about 20 bytes a slot against 9 for a request with its reply.

My first rule for calls that had no name yet was to set `untimed_pools` in the sums. A shard keeps that flag for good, so one new pod would have widened all of a service's intervals for ever. Such sums are now dropped, unless the unnamed calls are too few to matter.

`front` calls `store`, with a new connection for each call. These are ten simulated minutes, before replies were held to prove `depends`:

| requests a second | detectors sum | agents sum |
| --- | --- | --- |
| 2,000 | proved, with an interval that missed the truth | proved, and the interval held it |
| 5,000 and 10,000 | not proved | proved, and the intervals held it |
| 20,000 and 40,000 | not proved | not proved |

So the limit moved, and didn't go. With the later statistics and schedule of 9e606ac3, 5,000 was proved and 10,000 was not. The likely cause is the bound on the work of sharing each call among the open requests, which ends a span's sums early. That was not tested.
On `generate --services 100 --hosts 38 --rate 100000 --seed 31`, 20 minutes gave 298 calls, 66 waits and 49 `depends` before, and 297, 67 and 51 after, with none false.

## What is shipped

The aim was 4 TB a day at Kestrel's size. **It was missed by far, and the bytes rose.** This is the ninth span of a quarter of Kestrel (`--services 1000 --hosts 375 --rate 2.5e6`), where the aim is 29 MB:

| part | MB |
| --- | --- |
| Connections, which must stay | 20 |
| Messages | 49 |
| Trials on replies | 6 |
| Sums and logs | 18; 26 once the statistics had four more numbers in each slot |

I expected resting channels to remove most messages within minutes. On 100 services, a span still had 9.2 to 10.6 MB through the first four simulated minutes. Tests of `waits` keep asking for marks on most busy channels, and slow tests of calls ask for whole records. At bc30d6a6 it had 10 to 13 MB all through a simulated hour, so resting saves next to nothing there. A whole day was not measured.

Two things in the rule were not in the first plan. A rare call's test reads only spans that have such a call, and the agent sees that at the seal, so a nightly job doesn't keep its service's channels open all day.
And a sample that is cut at a time can end before its slower replies, which would have made an edge look quick. So the agent now times those calls for health too. The sample was 32 requests at first, and became 300 when relayed trials needed that many.
Links whose replies are held only for the services above them rested too, for a while. One run of 15 minutes on 100 services then had 2 indirect pairs, where a build from just before had 6. That may be chance, but no byte is worth it: a service now rests only if it has no reply held at all.

What could reach the aim, none of it built:

- Keep messages, trials and sums for ten minutes, after which no detector tests them, and only connections and counts for the day. That is about 3 TB. It changes what an acknowledgement promises.
- Make a slow test's trials only in the first part of each span, and ship that part. Today a server holds replies all through a span of which its client ships a tenth.
- Eight bits for each sum, with a scale for each column, would nearly halve the sums.

## The way to the shards

Sums were two thirds of the reports' bytes, and the leader kept each report until a checkpoint. They now go from detectors straight to the shard's controller, once, 2.5 s after the reports. A failover therefore loses up to 40 s of pulses, where it lost 5.
The real chain of `tests/depends` was proved in 76 s, and in 95 s with a detector and the leader killed. It took 72 and 97 s before.

Each service's logs are joined in its own shard, and the others get the result. Subscriptions were not built: services are dealt to shards by number, so a shard's 4,000 reach much of the estate. A shard skips the trials that it doesn't need, but is still sent them.

With pulses, `bench rounds --copies 10 --cores 4` fell 37 s behind: bets that had waited too long were made within a round, which made the next later still. Now three in four such spans are dropped and counted.

## Speed

| change | before | after |
| --- | --- | --- |
| Thinning from an agent's first span, with pulses on: slowest 1% of acknowledgements, and worst lag, at a quarter of Kestrel | 1,862 ms and 20 s (0.3.1) | 42 ms and 5.5 s |
| A lead visits only the marked and the untried slots: its CPU seconds in `bench rounds --copies 3` | 8.4 | 5.4 |
| Pairs and routes in sorted arrays: CPU seconds of walking trees | 9.3 | 6.0 |
| Bit sets copied, and masks walked by their set bits: unpacking | 3.7 | 2.2 |
| Those three together: the controllers' cores | 1.59 | 1.39, with the next |
| Saving no test that has yet to win a bet (6ee09a77, deleted): MiB of state | 547 | 240. A restart then lost evidence, which a test forbids |
| Four searches at once, and lags counted in blocks: CPU seconds of `LagHistogram::AddRange` | 7.9 | 6.9 |

I had expected the last to give 2.5 times. The profiles are flat now: no function has over 11% of a detector or 7% of a controller.
By arithmetic, a quarter of Kestrel ships 11 million messages a span, and 4.8 cores leave the detectors about 250 ns for each. They take 550. Nearer that, tuning won't do, and fewer messages or fewer pairs of channels must be read.

Calls are proved more slowly in the first minute than in 0.3.1, but not by these changes. After 45 simulated seconds of 300 services, 0.3.1 had 547. The code before this work had 490 without pulses and 415 with them, and after it 471 and 414.

## At full size

`bench pipeline --seed 21 --cores 12 --seconds 45 --beforehand` ran alternately for the two commits on a 32-core machine that ran nothing else. The runs are in order. The machine's host was short of CPU in 0.3.1's third and the new code's second.

| | aim | 0.3.1, without pulses | bc30d6a6, with pulses |
| --- | --- | --- | --- |
| Cores | 4.8 | 9.4, 8.6, 9.7 | 9.3, 8.9, 8.0 |
| Of which detectors | | 5.5, 5.5, 6.2 | 5.9, 5.7, 5.4 |
| Slowest 1% of acknowledgements, ms | 50 | 3,601, 1,650, 2,341 | 1,213, 1,389, 107 |
| Detectors' worst lag, s | 8 | 22, 36, 24 | 10, 16, 22 |
| TB a day | 4 | about 12, from its manual | 15.2 |
| Due calls proved at the end | no fewer | 54, 54, 51% | 49, 39, 50% |

**Every aim was missed,** and the difference in cores is within the noise. The most that can be said is that `depends` and health now fit in what calls alone took. All records were read back, and no claim was false.
The acknowledgements probably wait behind the detectors, which fill all twelve cores for half of each span. Lowering the detectors' priority was not tried.

`bench rounds --copies 10` had every proof readable within about 6 s on 2.1 cores without pulses. With them it took 16.1 s on four cores, and 10.7 s on eight, of which it used 6.1. Reports were up to 15 s late on four cores.
The saved state reached 1.9 GiB, and a checkpoint of that is the likely cause of the rounds of 12.7 s. Saving only the tests that changed, or each shard at its own time, is the next thing to try.

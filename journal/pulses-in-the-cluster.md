# Taking pulses from the simulator to the cluster

Pulses ran only in the simulator, which joined all hosts' logs and sums in one object, in step, with every request at hand. A cluster has none of that: reports come by host, from several detectors,
seconds or minutes apart, and again after a failure. The manual describes the result. This file has the choices and the measurements.
Every figure is one run, on four cores of a machine whose load average was between 60 and 870.

## Who sums the latencies

[Later](sums-at-the-source.md) agents came to sum their busy services, and sums left the leader.

The plan was for agents to sum, so that no timing of a message need be shipped. **That was not built, and detectors sum.** While it was being designed, the statistics changed from whole latencies to one stream for each callee.
That needs each outgoing call's callee, which takes the catalog, and an agent has none. The ways out were a table of callees' sockets in each plan, which changes with every lease, or streams by address, which multiply with a callee's instances.
Detectors already have resolved channels, for agents and exporters alike, so there is one code path, and the simulator uses it too.

It has two costs. Timings must still be shipped, though pulses add none to those that `calls` need. And a busy channel is recorded only for the start of each span, so an instance with 40,000 requests a second is timed in no slot that can be a trial.
The next step is for agents to sum only for instances whose channels are thinned. There a stream for each address has enough data, and the sums are far smaller than the timings. `HostPulses.Instance.sums` can already ride in a batch.

## Joining by span

A bet needs D's logs from all its hosts and A's sums, for one span. I considered sending D's trials to A's detectors, as relays are sent. But A's instances share D's coin, so their sums must be added before the bet, and that can only be where all of A's hosts meet: in A's shard.
So logs go to every shard. They are small: 0.7 MB a span for 11,000 instances. Subscriptions would save little, because a shard's 2,000 services together reach nearly every other. That is an argument, and was not measured.

A shard has one frontier, and not one for each service. So exactly-once is one number, saved with the tests. The price is that the slowest exporter delays everyone.
Open spans are not saved, since they are the largest part of the state, and losing them biases nothing.

The first rule was that every host of D must have reported. Then one dead host, or one without an agent, would have stopped its services' tests for ever. The leader lets a host hold for only 90 s after a complete span,
so after two minutes its absence means that it took no part.

Candidates come from a graph of seen calls that hosts repeat every 30 s, and that is not saved. The table of seen calls would not do, since each shard has only its own callers.

## Secrets and clocks

Secrets are drawn by each shard when it starts, and never saved. Saving would spare 10 s of pulses at a failover, and put the secret into every backup.

A host's clock could be checked by the kernel's own estimate of its error, but that says nothing where no time daemon runs. Agents and collectors already exchange two messages a second, and the leader and the collectors more, so four stamps on those give the offset.
The reference is the leader's steady clock, and hosts are compared with their median, so a leader with a wrong time of day does no harm. An exporter's clock is set by sampled connections that both it and the agent saw. The system test has them 300 ms apart.
Slots could be shifted by the measured offset, in place of leaving the host out. That was not tried. The check has run only on one machine, and in unit tests with wrong clocks.

## What it costs

This is one mapper and all analyzers on one thread, for `generate --services 4000 --hosts 1500 --rate 1000000 --seed 9`, which has a tenth of Kestrel's traffic. The figures are for one span, 15 s after the start.

| | without pulses | with |
| --- | --- | --- |
| Analyzers, CPU seconds | 12.5 | 20.6 |
| Mapper, CPU seconds | 1.0 | 1.4 |
| Reports, MB | 16 | 49, of which sums are 32 and logs 0.6 |
| Heap, with the simulated traffic, GB | 4.6 | 5.4 |

So sums triple what passes through the leader. I had guessed that they would be small beside the evidence. At ten times the size they must go from detectors straight to shards, or settled services must rest.
`bench pipeline` and `bench rounds` have no pulses yet, so the sizing in the manual lacks this cost.

## On real processes and real servers

`tests/depends` has a chain of three services at 200 requests a second. Its three edges are proved in 72 s, start-up included, in 97 s when a detector and the leader are killed, and in 113 s from softflowd's records. A placebo of 100 s gives none.

**On the 25 real servers the target of 60% was missed by far.** `tests/stack/dependencies.py` maps the shop, and then freezes each service. No run proved a pair that didn't suffer.

| run | statistics | suffering pairs proved | indirect |
| --- | --- | --- | --- |
| 12 minutes, `--load 2`, before pulses had a share of the budget | whole latencies | 7 of 92 | 0 of 52 |
| Its records, replayed | streams for each callee | 13 | 2 |
| 20 minutes, `--load 1.5` | the same, at 5a98189e | 14 of 96 | 2 of 56 |
| Its records, replayed | with the stricter control and doubts of 0ec979cb | 8 | 0 |

`ripplemesh replay` gave the same count as the cluster for both runs, with the code that they ran. That shows that the cluster's transport lost no edge, though not that the shared analyzer is right.

Where the other pairs stood in the last row, of the 92 that suffered in the first run: all were candidates, 7 had passed the proof and were held back by the other tests, 13 had a lead of over 4 standard errors, 14 of over 2, and 50 had none.
**The largest loss is too few marks.** For the median pair, only 33 calls on the best route fell into marked slots in 20 minutes. Pulses held 0.6% of the requests that agents counted, and single trials another 0.6%.
The prototype, which proved half of its pairs, had all of 2%, and no check or control. The next thing to try is that tests of `waits` yield to pulses.

The machine was also a poor one for this. The shop and the cluster took 2.3 of the four cores, and other tests ran beside them. Twice the services with prefork workers took seconds for up to 90 s, and 326 of 69,416 visits failed.
I did not find the cause, and made no run without pulses to rule them out. Two shops that ran side by side stalled at the same moments, which points to the machine. One of 8,891 holds lasted 6.2 ms.
Such stalls ruin the gain: the median `gain_high` was 76, and one estimate was 246 where the truth is 1.

With softflowd there is **no valid measurement** on the real servers. One run with the first statistics had no edge after 11 minutes, and a second collapsed beside another shop and was given up. Only 6 of the shop's 41 calls use new connections.
Nothing was changed for streams, heartbeats or HTTP/2's control frames, since none gave a false edge. No dependency of the gRPC server was proved, and 15% of its requests overlapped. The queue's consumer is not timed, and no chain through a Unix socket was run.

## Mistakes

- Orders knew nothing of a lowered budget, and a busy instance takes no part at odds above its budget. So a service with a budget under 1% never pulsed. The outside check found it, and the odds are now capped.
- `RMB2` and `RMB3` differ in one bit, which no checksum covered. The test that flips every bit found it.
- On real servers, a quarter of the gateway's and a fifth of the pooler's "requests" are goodbyes that get no answer, and stay open for 2 s beside the real ones. I expected that to matter. Leaving them out gave 13 pairs, as before, so it was not kept.

## Deleted

`PulseMethod`, `DependsShard`, `PossibleCallers`, the simulator's own way for orders and sums, and its unthinned copy of each instance's messages.

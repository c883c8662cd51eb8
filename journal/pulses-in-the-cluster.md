# Taking pulses from the simulator to the cluster

Pulses ran only in the simulator, which joined all hosts' logs and sums in one object, in step, with every request at hand. A cluster has none of that: reports come by host, from several detectors,
seconds or minutes apart, and again after a failure. [The manual](../docs/internals/pulses-in-the-cluster.md) describes the result. This file has the choices and the measurements.
Every figure is one run, on four cores of a machine whose load average was between 60 and 870.

## Who sums the latencies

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

## Mistakes

- `RMB2` and `RMB3` differ in one bit, which no checksum covered. The test that flips every bit found it.
- On real servers, a quarter of the gateway's and a fifth of the pooler's "requests" are goodbyes that get no answer, and stay open for 2 s beside the real ones. I expected that to matter. Leaving them out gave 13 pairs, as before, so it was not kept.

## Deleted

`PulseMethod`, `DependsShard`, `PossibleCallers`, the simulator's own way for orders and sums, and its unthinned copy of each instance's messages.

# The agent's cost for each request, and its timers

**Problem.** Recording every request means work on every packet. The targets were 150 ns a packet with 1,000 connections,
and 2% of a saturated Redis's throughput. Both were missed. All figures are from a 32-core virtual machine with a load
average of 70 to 130, where a cache miss is dear: a bare ACK cost 141 ns with one connection and 363 ns with 1,000.

| Change | Gain |
| --- | --- |
| Events go to four rings in a mapped array, claimed by one atomic add. The kernel's ring buffer takes one lock for the host | Not measured alone |
| Each instance has its own lock, and lanes are claimed by compare-and-swap | Not measured alone |
| Flows are keyed by a seeded 64-bit hash, and cache their instance and shares | Not measured alone |
| Headers are read in place, two calls are inlined, and a server's owner is sought only eight times on a flow | A reply fell from 594-674 ns to 352-368, a request from 743-883 to 706-786. The test's frames never have an owner, so real replies gain less |
| A busy flow keeps its earnings for up to 32 ms | Under Redis, the lock and the instance's lookup fell from 33% of the programs' samples to 4% |

Comparing Redis with and without the agent gave medians of 1, 13 and 16%, with quartiles over 20 points apart, so we
sampled it with `perf` instead. The programs were about 6% of Redis's own thread before the last change, and about 5% after.
Half of what is left is the flow's entry moving between the CPU that receives and the one that replies. Splitting it by
direction would not end that, since each direction reads the other's time and length.

Kernels before 6.9 round each BPF stack frame up to 32 bytes. The first version needed 576 of the 512 allowed there, though it
loaded on 7.3. Running the trial from the top of the chain, not from inside the count, made it fit.

## The floor, and five more designs

Small BPF programs that each do one step give the floor. They were timed as `agent_bench packets` does, one packet at a time on one pinned core at real-time priority,
in 15 alternating rounds. The machine's load average was about 140. Medians, less an empty program:

| Step | 1 connection | 1,000 |
| --- | --- | --- |
| read the clock | 44 ns | 32 ns |
| change one cache line of a flow, in an array | 10 | 130 |
| change four lines, in an array; behind a small index; in a hash; in the LRU hash that we use | 5; 14; 24; 32 | 208; 204; 272; 301 |
| write an event to our ring; to a ring for each CPU; to the kernel's ring buffer | 11; 7; 78 | 5; 4; 77 |
| look an instance up, and take its lock | 85 | 82 |
| **the least that any design needs:** the clock, one line in an array, and an event | 39 | **216** |
| the same with our table and ring | 64 | 405 |

So on this machine 150 ns is below the floor. A thousand flows would fit in the L2 cache, but they are not there when their next packet comes, and one miss takes nearly all of the target.
The table also rules out batching events or a ring for each CPU, which could save 5 ns.

We then built each design in its cheapest form, with none of the care that it would need, to get a bound on its gain. The first three columns are medians of nine alternating runs of
`agent_bench packets`. The last is the median of five of `agent_bench redis`, by the kernel's own counters, which add a reading of the clock. Runs of one build differed by up to 20%.

| Design | Request | Reply | Bare ACK | A packet under Redis | Why it was not kept |
| --- | --- | --- | --- | --- | --- |
| as it is | 858 ns | 417 | 315 | 1,457 | |
| flows in a plain array, with collisions ignored | 861 | 389 | 271 | 1,225 | The miss moves from the lookup to the first field. What is left doesn't pay for a table of our own, with eviction and races |
| fetching all of a flow's lines at once; the same in the array | | | | 1,385; 1,291 | No gain beyond the noise |
| every flow keeps its earnings for 100 ms, and so seldom takes the lock | 722 | 324 | 318 | | Open requests would go uncounted, so one could meet two holds on its calls |
| bare ACKs return before the lookup | 881 | 410 | 29 | | They end handshakes, show data that went past the agent, find subscribers, and must not overtake a held packet |
| the array, kept earnings and the early return together | 741 | 306 | 33 | | Still five times the target |
| no event for a message without a trial, as a bound on thinning in the kernel | | | | 1,298 | The counts would be lost, for a tenth |
| the four hot functions inlined | | | | | It needs over 512 bytes of stack, and doesn't load |

Socket storage was not built. An arriving packet has no socket yet at this hook, so it would add a socket lookup, which is itself a hash table with a cold entry.

Under Redis, `perf` put about 40% of the programs' samples on two instructions of the flow's lookup, with only 50 connections: the entry was last written by the other direction's CPU.
Redis lost a median of 7.8% (quartiles 5.7 and 10.6, 15 rounds), so the earlier 5% was too low. At 20 µs a request, 2% is 400 ns, and that one transfer takes more.
The only way out that we see is to keep no state in the kernel and find turns in the process, but the kernel could then not count the budget.

## The process

Under `perf`, a third of its samples were in waking up, and no step for each event took over 6%. Hashing a channel's key by words, and finding the span once, took it from 1.56 and 1.12% of a core
to 1.38 and 1.01%, in two runs side by side. (Those builds also inserted messages in order in place of a sort. That was dropped, as events that wait for NAT would make it quadratic.)
Waking every 20 ms in place of 10 measured 2.0%, which shows that the core it lands on matters more. At load 140, under `perf`, the old code took 4.3%.

## Refusing a host

Version 0.2.0 refused a host for up to 30 s after three late periods. A busy host sees every stall, so it was refused far more than
an idle one with the same timers. Now such stalls only shorten the holds, unless three come in a second or they catch one
release in 200. We replayed two traces of 100 probes a second, as holds of 1.75 ms:

| Trace | Rule | Refused | Holds over 5 ms |
| --- | --- | --- | --- |
| 600 s, with bad stretches | none | 0% | 107 of 59,990 |
| | three in 30 s | 15.6% | 9 of 50,660 |
| | the new one | 8.1% | 24 of 55,150 |
| 550 s, calmer | none | 0% | 8 of 54,830 |
| | three in 30 s | 2.3% | 8 of 53,590 |
| | the new one | 0% | 8 of 54,830 |

No rule met both 1% refused and one overrun in 10,000 on this machine. Stalls that come singly can't be foreseen, and in a bad
stretch refusing is right. The shorter hold is what helps: at 4 ms the two traces would have had 381 and 59 overruns.

## The budget on real protocols

`agent_bench protocols --seconds 40` spends the whole budget on holds of up to 1.75 ms, and counts the delayed requests in each client's own log.
No segment arrived out of order.

| Traffic | Requests a second | Delayed | At the worst hold | Segments resent |
| --- | --- | --- | --- | --- |
| HTTP with keep-alive; PostgreSQL | 100 | 1.85% | 1.85% | 0 |
| DNS | 100 | 1.85% | 2.00% | 0 |
| NATS | 100 | 1.78% | 1.80% | 0 |
| TLS, one request for each connection | 100 | 1.64% | 2.00% | 0 |
| `100-continue` | 200 | 1.20% | 1.22% | 0 |
| uploads in pieces | 50 | 1.63% | 1.65% | 4; none without holds |
| Redis, pipelined | 50; 1,000; 10,000 | 1.48%; 0.86%; 1.06% | 1.68% | 0 |
| Redis with Nagle's algorithm | 1,000; 10,000 | 1.32%; 1.48% | 1.79% | 0 |
| gRPC over TLS | 50; 1,000; 10,000 | 1.36%; 0.84%; 1.01% | 1.50% | 2; 3 without holds |

## Fewer calls for each packet

The targets were now 0.9 µs for a request with its reply, and 4% of a saturated Redis. By the floor above, the pair needs about 0.5 µs in any design, and 0.9 µs with our table and one lock.

`perf` put a quarter of the programs' time in the flow's lookup, and a sixth in probe reads. This kernel also guards each return against speculation, so I counted calls, and found about 22 for a request.
These are the pair's nanoseconds in `agent_bench packets`, in alternating runs at a load average of 100 to 280. Each row includes those above it.

| Change | Three rounds | Five later rounds |
| --- | --- | --- |
| none | 1,168; 1,183; 981 | |
| An arriving packet is asked for its NAT entry only if the host has a bridge or its like | 1,071; 1,113; 861 | |
| The commonest passage, the slot and the extra turn need no call | 980; 979; 873 | 1,128; 1,207; 1,038; 1,101; 1,081 |
| All the flow's lines are asked for before the clock is read | 995; 982; 793 | 1,110; 1,056; 1,029; 971; 1,102 |

With one connection, all three took it from 742 to 602. A last alternating run gave:

| Program | Three rounds |
| --- | --- |
| af2731a1 | 1,969; 1,838; 1,731 |
| before these changes | 1,450; 1,302; 1,231 |
| after | 1,160; 1,016; 1,077 |

So they gain about a sixth, and **the target is missed** on this crowded machine, but for its quietest round. What is left is mostly cache misses, which a table of our own would not end, as the designs above showed.

**Redis's loss could not be measured.** Three runs of five rounds gave medians of -1.4, 13.2 and -8.2%, and af2731a1's benchmark between them -2.0, 8.7 and 9.9%. So there is no evidence that it moved from 8%.
Other tests' agents were running, and every agent's two tracepoint programs run for each send and each dropped packet on the machine. They took 8 to 11% of the samples in `packets` too, between the timed calls.

**Summing** latencies by slot had never been timed. At 40,000 requests a second, the process went from 4.06 to 4.88% of a core, and from 5.68 to 6.45% in a second pair. That is 0.2 µs a request, and 44 MiB. The service made no calls, which would add to both.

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

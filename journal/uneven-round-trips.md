# Round trips within a site are not all alike

## The problem

A mesh of 180 services on 9 hosts gave 1 of 195 due calls in 900 s on real machines, and 28 to 35 in the simulator of that day (19 to 22 in
that of the figures below). On one idle machine, real processes matched the simulator. We had blamed the promise checker, and then the busy cores.

## What the records showed

We saved the spans of a real run and paired each trial's two ends.

| suspect | finding |
| --- | --- |
| Holds on a TUN device are not what was logged | No. Held starts lasted 4.11 ms longer than shams, and held replies 2.79 to 2.83 ms |
| Spans are dropped, or records lost | No. All 1,908,268 connections were stored, and no span was incomplete |
| The network | **Yes.** Round trips within a site were 0.9 to 2.1 ms, fixed for each pair of hosts, with 0.24 ms less to 0.42 ms more from the 10th to the 90th percentile. The mesh file says 0.2 ms |
| Processes wake late | **Yes.** A local client closed up to 118 µs later than its median at the 90th percentile, and 616 µs at the 99th. Simulated: 35 and 60 |
| Agents refuse to mark | **Yes,** on the two busiest hosts, where the hypervisor takes cores away: up to 774 of 900 s |

A request arrives one round trip after its SYN, and its connection ends one round trip after its answer. The analyzer corrected for that between sites,
and took every round trip within a site to be 0.25 ms. So each lag had up to three peaks, and an answer seemed to come up to 2 ms after the reply that it had waited for.
That is our defect, and would show in any cloud whose zones are one site.

## Options

We gave the simulator that network, and then let it hand the engine the truth in several ways. Due calls in 600 s, one seed:

| | 180 services, 9 hosts | 100 on 21 | 120 on 21 | 120 on 45 |
| --- | --- | --- | --- | --- |
| the mesh file's network | 14 | 64 | 70 | 136 |
| the measured network | 5 | 59 | 65 | 136 |
| ...with one round trip learned for each site | 9 | 64 | 64 | 132 |
| ...with each pair's usual round trip | 16 | 66 | 73 | 136 |
| ...with each request's true arrival and answer | 18 | 73 | 76 | 140 |

The loss is on crowded hosts, and one figure for each pair of hosts wins all of it back. Neither the longer round trip, nor its differences, nor its jitter did
that harm alone: in 900 s the first mesh gave 22, then 19, 16 and 19 with each, and 9 with all three.

**Where to get the figure.** Reply trials already measure a path, as the connection's length less the server's time. But that includes whatever follows the first
reply, which under TLS is the whole request. Between sites a low quantile of many flows hides this, and for one pair of hosts nothing would. Too long a figure is
dangerous: it makes a door into a neighbour seem to open late. So the agent times the handshake, which no protocol can stretch. One in four is enough, and the choice is made
by the sequence number before any lookup. The column comes after the old table, where old readers ignore it, so no order of upgrades is needed.

**Why not each request's own times,** which did best. A held request's handshake happens 4 ms later than a sham's, so a score that used it could see the coin. It would also take
two more fields in every record. It remains the way to bear more jitter than this.

## Results

Due calls in 900 s. Simulated, three seeds, without and with the timed handshakes (c3f8147). No version had a false claim.

| mesh | the file's network, without | with | `--cloud`, without | with |
| --- | --- | --- | --- | --- |
| 180 services, 9 hosts | 22, 22, 19 | 20, 21, 19 | 9, 10, 11 | 18, 17, 18 |
| 100 on 21 | 69, 59, 68 | 70, 61, 68 | 64, 74, 70 | 69, 76, 74 |
| 120 on 21 | 79, 83, 82 | 82, 83, 83 | 73, 68, 68 | 80, 77, 76 |

The first mesh on real machines, one run each:

| | due calls | seconds for which the two busiest agents refused |
| --- | --- | --- |
| as it was, with faults and the checker | 1 | 814, and about 180 |
| handshakes timed | 7 | 774, 309 |
| ...and services at real-time priority | 12 | 213, 135 |
| ...and 4 cores a host instead of 2 | 18 | 0, 0 |

The last row is the simulator's figure. The second cause was in the mesh tool: it compared the whole mesh's rate with one machine's cores, so services never got the priority
that they have in a lab (f57e3e8).

**A wrong guess on the way.** In the first run with that priority the network's jitter doubled, and we took it that the services were holding up the tunnels, and began to forbid it.
The next run, without it, had the same jitter. The machines had become noisier between the runs.

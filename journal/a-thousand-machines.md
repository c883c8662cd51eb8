# A thousand machines, a fifth of them on flow records

## The question

The brief's stand-in has 1,000 hosts in three sites. It last ran at that size [with 0.3.0](real-machines.md#030-30-machines-then-1000), when one host broke the budget. Since then the kernel's links, `drives` and the pricing of marks have all come in.
[The run on 21 machines](links-on-real-machines.md) met its aim, and left these questions open:

- Do the 2% and the 5 ms hold on one-core hosts, and through a lost server and a cut site?
- Do real exporters with wrong clocks prove `drives` across a real network, with no false claim?
- Does recall of each kind stay near the simulator's when one controller plans for 1,000 real agents?

One machine can't run 11,000 service processes with timers of their own. A rehearsal on 19 machines comes first, since exporters have never run on separate machines, and the large run can be afforded only once.

## What was run

Only 500 machines could be had, so **the run was half the size that the brief asks for.** It was made once, on 0efee140, and took 312 core-hours.

The mesh is `generate --services 2000 --hosts 487 --rate 90000 --seed 60110 --inject-only 0.2 --clock-offset-ms 2 --clock-jump-ms 0`, for 900 s. It has 5,211 service processes, and softflowd records 97 of its hosts.
The 215 busiest hosts had two cores and the others one. Twelve servers had four, and the sites were 4, 9 and 12 ms apart. The checker tapped 30 hosts.
After 322 s, the server that had led from the start lost power for 20 s, with its collector. After 452 s, a site of 166 hosts was cut off for 45 s.

| | real, 300 s | simulated, 300 s | real, 900 s | of |
| --- | --- | --- | --- | --- |
| Due `calls` | 2,116 | 2,432 | 2,854 (77%) | 3,698 |
| All `calls` | 2,204 | 2,579 | 3,422 | 10,919 |
| `waits` | 369 | 818 | 817 | 10,416 |
| All `depends` | 384 | 1,005 | 893 | 28,534 |
| Strong `depends` | 181 | 416 | 384 (14%) | 2,749 |
| `drives` | 1 | 3 | 9 | |
| Due calls that only flow records show | 0 | 0 | 0 | 125 |

No claim was false. The simulator ran with `--cloud --event-loops`, and we stopped it before 900 s for lack of CPU.

| Promise | Result |
| --- | --- |
| 2% | Kept. No host held over 1.16% of its requests |
| 5 ms | **502 of 265,946 holds lasted longer,** up to 27 ms. The checker laid all 25 on the tapped hosts to stalls of their machines |
| Failed injectors, evidence, versions, partial data and recovery | Kept |
| Acknowledged records | Kept: 549,480 in 1,354 queries |
| Work resumed after the power loss | Acknowledgements in 0.41 s. Publishing in 7.7 s, where the aim is 5 |

The collectors took 1.1 cores in all, the detectors 1.1 and the controllers 1.2. An agent took 5% of a core.

## What it showed

- **`calls` carry over, and `depends` don't.** Real machines had 87% of the simulator's due calls, but 38% of its `depends`, where 21 calm machines had matched it. These stalled far more: at the end, only 327 of 487 hosts were holding.
  One-core hosts overran once in 370 holds, and two-core hosts once in 690. A chain needs all its hosts to hold at once, which is the likely reason, and we did not test it.
- **Flow records proved next to nothing,** in the simulator too. With 85% of links pooled and a thin load there are few new connections, and each exported host made only 87 holds.
- **Most gains had no upper end,** here and in the simulator, probably because a call that an exporter records has no known rate of requests. The estimates' median error was 16%. The commands now print such an end as none.
- **A wrong alarm.** The checker first said that 97 copies had been thinned too soon. They were over 15 minutes old, which is the promise, but a run that states no retention was judged by a day. We mended that default, and judged the same history with 15 minutes.
- **The rehearsal proved 2 of 142 calls,** and we blamed the governor. But the simulator proves only 6 on that mesh, and 25 if its three exported hosts have full agents.

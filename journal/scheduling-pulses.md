# Scheduling pulses

[The manual](../docs/internals/architecture.md) describes the result. Every figure here is one run.

## Problem

On 25 real servers, pulses had proved 8 of the 96 pairs that suffer in a freeze, against an aim of 60%. Services pulsed for ever, and nothing bounded the delay on one request.

## Where the evidence went on real servers

We replayed kept records, and listed each service's odds, turnout and holds, and each suffering pair's best route with every guard's value.

| loss | how it showed | what was done |
| --- | --- | --- |
| **The machine** | Compilers at idle priority doubled the shop's latencies and their spread, because Linux's autogroups rank a process only within its session | The shop's sessions got a higher `/proc/PID/autogroup`. The same code then proved 33 of 92, at load 1 where the first run had 1.5 |
| Tests of calls that were no longer made | A pool looks a name up as it opens. That law was never fitted again, so its test took the whole budget for good: `orders` had 108 single holds and 2 pulses in 20 minutes | A test expects less as its call gets rarer, and a slow call yields at first |
| Odds of 0.1 to 1.4% | They were set for what single trials left, after room for those to grow threefold | The account now ranks them, and the odds can be higher |
| Marks that held nothing | A resting connection's request made a trial | It makes none, unless slots are crowded |
| The gateway's control | It never passed, though statistics reached 66. We suspected that its own holds fall on TLS handshakes | See [the argument](pulses-argument.md). The last run proved 9 of its 21 pairs |
| gRPC | `tax`'s remainders are a spike that holds below it don't move, so its first reply is probably a control frame | Nothing. None of its three pairs was proved in the last run |
| No gain | `catalog` calls `pricing` beside a slower call, so three pairs have a gain near 0 | No pulse can prove them |

The shop has no worker behind a Unix socket, and the freezes don't probe its queue's consumer, so neither was studied.

| `tests/stack/dependencies.py`, five cores | proved | held by pulses |
| --- | --- | --- |
| 8213c7ff | 33 of 92, 11 of them indirect | 0.37% |
| With this schedule alone, everything urgent, and before the mend of stale laws | 37 of those 92 | 0.67% |
| 75d97d9e, which also has [held replies](held-replies-argument.md) | **48 of 91**, 19 of them indirect | 0.42% |
| With softflowd, for 13 minutes on overloaded cores, and without freezes | 0 | |

No run proved a pair that didn't suffer. **The aim of 60% is missed, at 53%.** With softflowd only six pairs have new connections at both ends, five of them from the gateway. Its connections' durations mix four pages and a handshake,
and `gateway` on `auth` had reached 4.9 nats.

The second run proved seven pairs that the third didn't, and together they have 55, which is 60%. In the third, relayed marks take most of each budget, and instances took part in only 5 to 57% of their slots.
**The next thing to try is that relayed marks yield after their first five minutes.** Having them always yield lost a tenth of the edges in the simulator.

## Sharing the budget

T is `generate --services 100 --hosts 38 --rate 6000`, seeds 6101 to 6103, after 30 minutes. It has 1,210 calls of services with a process of their own, and we take ten calls for noise. No run had a false claim.

| T | `calls` | `depends` |
| --- | --- | --- |
| 0.3.1 | 794 | |
| 8213c7ff | 792 | 94 |
| The account ranks them, odds are overbooked, and pulses are owed nothing | 796 | 103 |
| They are owed a tenth | 788 | 115 |
| They are owed a quarter (e3fcee73) | 750 | 123 |
| A quarter, but not of the first three holds; rules for replies leave no room; slow calls yield | 788 | 141 |
| The same with a tenth | 783 | 131 |
| With held replies, and a tenth for a spare demand | 783 | 447 |
| **With held replies, and a quarter for both** | 783 | 452 |
| With held replies whose relayed marks yield | 776 | 401 |

The first quarter failed because an instance with one hold a minute kept it for a pulse that seldom came. The three mends were not run apart, and nor were the account's ranking and the overbooking. Slot lengths were not varied.

Before held replies, making slow waits yield cost much: 157 waits in an hour, against 219. A wait now comes first once it needs no longer than it has waited. That was not measured by itself.

Overbooking lowers the bound on a gain, which counts only slots that were tried. On `tests/engine/chain.json` the median width was 0.63 gains before this schedule, 0.92 with it, and 0.85 once only urgent demands were overbooked.
The rest is probably the relayed marks' priority.

## Demands and rest

Shards' shares of a plan are already joined by keeping the keenest rule, so a demand takes the same way, and needs no message between shards. One caller and one callee at 5 requests a second had 8,760 holds by pulses in a day, and now have 247.
Generated meshes rest far less, since most services have some pair that is too noisy to settle: two days used 17 and 33% of the budget, where 0.3.1 used 8 and 7%. Hence the one hour in four after the first day, which no run has reached.

Three mistakes:

- A resting service first had no order at all. It then sampled no connections, so its exporter's clock was never set, it had no sums, and nothing ever asked for pulses. The run with softflowd showed no holds.
- Rest hid a gain that tripled. So a pair wakes when the calls behind it change.
- We took sums in a host's report as the sign that a service has requests, just as they began to travel apart from reports.

## Delay that piles up

A calendar of slots in which all services may pulse would give a hard bound, but it makes their marks coincide, which fattens the tail. Limits by connection don't bound a loop on new connections. Neither was built.
Measured gains would follow parallel calls rightly, but are known only after the pulses that they should limit. So the limit rests on counts.

| `front` calls `mid` 6 times and `mid` calls `store` 8 times, 8 requests a second, 30 minutes | mean, ms | 99.9% | worst |
| --- | --- | --- | --- |
| 8213c7ff | 0.95 | 31 | 33 |
| This schedule without the limit | 0.97 | 24.75 | 32 |
| With the limit | 0.39 | 17 | 31 |
| With held replies too | 0.82 | 18.25 | 37 |

0.3.1's simulator doesn't add up delays. The nearest is 8213c7ff with `--no-pulses`, which held 3.6 to 5.1% of users' requests on the meshes below, where 0.3.1 held 4.8 to 8.4%. So it understates 0.3.1.

| an hour of T's shape, fresh seeds 33101 to 33104 | mean, ms | 99.9% | worst |
| --- | --- | --- | --- |
| 8213c7ff without pulses | 0.08 to 0.10 | 3.25 to 4.75 | 11 |
| 75d97d9e | 0.12 to 0.20 | 5.25 to 8.5 | 23 |

## Deleted

`PulserAllowance` and its fading count of single holds in the kernel, the double weight of top-ranked rules, and the factors that gave single trials room to grow.

## Not done

An own call that comes back unseen is still held at both arrivals. The only rule that we found holds nothing more while a held request is unanswered, and that would end a busy service's pulse after its first 2.5 ms.

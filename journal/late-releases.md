# Holds that last over 5 ms

**Problem.** On 1,000 small virtual machines, 4.9 holds in 10,000 passed 5 ms, and agents refused to hold for 3.5% of their time. The targets are 1 in 10,000 and 1%.
Refusing more helps the first and hurts the second.

## What the agents' logs showed

The cause is the hypervisor taking the core away: nearly all of the 621 overruns were late by 3 to 38 ms. Had no hold been over 1 ms, 527 would have remained, and at 0.25 ms still 428.
Nor would refusing the worst hosts do. The 200 hosts that refused most had 505 overruns, and the others still had 1.2 in 10,000.

## Other ways to time a release

A halted core has to be scheduled again by the hypervisor, so we guessed that keeping it awake would help. On 20 one-core machines, beside a running mesh, a real-time process waited in four ways in random order for 400 s.

| wait | tries | over 5 ms, in 10,000 |
| --- | --- | --- |
| one timer of 1.5 ms | 213,185 | 2.7 |
| one timer of 1 ms | 215,813 | 1.6 |
| 1.5 ms in timers of 100 µs | 215,249 | 2.7 |
| spinning for 1.5 ms | 52,082 | 1.7 |

Short timers did nothing. Spinning ended nearly all lateness of under 3 ms, but few stalls, and it would take the only core from the service. One machine lost 15% of its time to steal, and had two thirds of the overruns.

## Other ways to foresee a stall

We replayed those waits through several rules. Each rule saw twelve of a machine's waits a second, as an agent sees its probes and holds, and was judged on all of them.

| rule | over 5 ms, in 10,000 | time refused | holds made |
| --- | --- | --- | --- |
| none | 2.75 | 0 | 100% |
| the old one: refuse after three stalls | 2.19 | 0.65% | 99% |
| that, with four times the probes | 1.84 | 0.74% | 99% |
| that, with every hold 1 ms | 1.57 | 0.65% | 99% |
| that, leaving room for the worst of five minutes | 1.80 | 0.65% | 99% |
| refuse for 10 s after one stall | 1.92 | 2.1% | 98% |
| refuse after two releases in 30 s are 2 ms late | 0.91 | 8.7% | 91% |
| the same for 1 ms | 0.48 | 29% | 71% |
| the old one, and fewer trials in proportion to the releases that are 1 ms late | 0.86 | 0.65% | 80% |

Stalls are too rare to predict each other: three in 30 s of probes is already a hundred times the target. Small delays are far more common, and come from the same busy neighbours.

We chose the last rule. One release in 360 may be over 1 ms late, and beyond that a host makes fewer trials, down to an eighth. It is a refusal by degrees, and gives up a fifth of the holds on these machines, which the
figure for refused time doesn't show. We prefer it to refusing outright because every host goes on finding its edges. The skipped trials are counted as `late_timers` in `ripplemap_agent_decisions_total`.
The constants were chosen on this one trace.

## The check

A later run on 30 other machines, with that rule, refused for 0.66% of the time. But 16 of 32,455 holds passed 5 ms, which is 4.9 in 10,000, so **the target is still missed.** Five of the 20 hosts had all of them, and eight lasted
over 10 ms. A run without the rule had 4 in 14,990, on different machines, so we can't say that it helped. We keep it on the strength of the replay alone. On machines that share their cores, we know of no way to meet both targets.

# Keeping a CPU awake for a hold

## The problem

On a stalling machine, the governor's rests and thinned trials took `depends` from 56 to 40. A virtual CPU that halts gives its real one away, and a busy hypervisor gives it back late.
An [earlier study](late-releases.md) had found that spinning ends small delays, and had left it because it would take a service's core.

## The designs

A real-time thread waited 2.75 ms on each of four virtual CPUs, in each way in random order, for 13 minutes. Other work loaded the rest of the machine, and the stalls were its own. Each row has 133,000 waits.

| While waiting, the CPU | 99th percentile of lateness | Over 0.5 ms | Over 1 ms | Over 2.25 ms, which overruns |
| --- | --- | --- | --- | --- |
| halts | 606 µs | 1,921 | 422 | 79 |
| runs a BPF timer every 100 µs (e81105cb) | 546 µs | 1,545 | 392 | 68 |
| runs a SCHED_IDLE spinner (7890f151) | 48 µs | 284 | 127 | 36 |
| **runs a spinner that gives way** | 69 µs | 333 | 154 | 52 |

We expected the chain of timers to win, since it needs no process and KVM polls for a while before it gives a CPU away. But KVM stops polling as soon as another task wants the real CPU, which is just the case that matters.
Steps of 4 and 8 µs on an idle CPU did no better in 20,000 waits each. They also woke `ksoftirqd`, which on older kernels would make packets wait for it.
A request for power management's quality of service was not built: this machine has no cpuidle driver for it to steer.

The plain spinner harms services. The scheduler weighs whole cgroups, so SCHED_IDLE counts only within the agent's. A thread in a sibling cgroup woke at random for 0.5 ms of work, beside a spinner that ran half of the time:

| Spinner | Wakes | Delayed by over 1 ms | By over 2.25 ms |
| --- | --- | --- | --- |
| None, in two runs | 9,067; 9,224 | 134; 109 | 4; 13 |
| Plain | 7,182 | 1,637 | 656 |
| Gives way | 9,326 | 96 | 11 |

Those delays would be outside the budget, and would depend on the coin. So the spinner asks a BPF program how many threads want its CPU, and sleeps unless it is alone.
Our first version slept twice in most holds and lost most of the gain, probably because the scheduler goes on counting a thread that has just gone to sleep. One `sched_yield` before the sleep cured that.

It is one thread, capped at a tenth of a core, and it runs only for 10 minutes after a release that was 0.5 ms late.

## With the agent

`agent_bench holds` ran 0.5.0 and the new agent side by side on two CPUs each, which were swapped between runs. The added stalls are those of `tests/stack/stalls.py`, which no keeping awake can cure.

| Pairs of counts: 0.5.0, now | Holds | Over 5 ms | Over 0.5 ms late | The agent's share of a core |
| --- | --- | --- | --- | --- |
| Three runs with no stalls added | 8,183; 8,219 | 0; 0 | 14; 9 | 1.0 to 1.3%; 3.3 to 5.1% |
| Three with stalls added | 7,884; 7,964 | 0; 1 | 60; 58 | 1.1 to 1.4%; 4.1 to 4.7% |

**These runs show the cost, and no gain.** The machine was calm by then, and 500 to 1,000 requests a second leave little time to halt. Neither governor shortened a hold. One overrun against none is too few to compare.
The gain rests on the first table, where the spinner ended a third of the stalls that would overrun. The rest were probably taken from a running CPU. A run on crowded machines is still owed.

## The governor

A probe lasted 1 ms, and no other CPU ended it when it was late, so the governor saw stalls that a hold would have escaped. A probe now lasts as long as the longest hold, and gets the same watchdog and the same spinner. That was not measured by itself.

Holds of 1 ms prove no wait, so late timers now shorten them to 1.5 ms and no further. We first refused a host with less room, in place of the two rules on how often it may stall.
A second reader (a model) showed that three stalls would then refuse a busy host for 30 s, which we had [rejected before](agent-cost.md), so those rules are back. The figures below are from before that. The rests are unchanged, so they bound the overruns as before.

We tried two ways to serve open tests first, where lateness allows a share s of trials. These are means of ten seeds of 600 s of `generate --services 80 --hosts 12 --rate 4000 --seed 103`, with the simulator's stalls and no false claim.
The proof of `depends` changed between the two pairs of rows.

| Share for open tests; for pulses and slow tests | `calls` | `waits` | `depends` | Overruns |
| --- | --- | --- | --- | --- |
| s; s, with the old governor | 114.7 | 27.0 | 42.7 | 23.2 |
| 2s; 2s − 1 (b5c6d747) | 114.1 | 29.3 | 45.8 | 22.8 |
| s; s, with the new floor | 117.5 | 18.2 | 35.5 | 20.8 |
| **2s; s** | 115.5 | 18.7 | 36.4 | 22.5 |

The first way cost 43% of the pulses, and another test's bound then came on two seeds of six. The second is within the noise of doing nothing, and on `tests/engine/chain.json` it cost 6% of the pulses in 24 seeds.
So priority gains little. The simulated hosts rest for about a quarter of the time, and only fewer overruns can change that.

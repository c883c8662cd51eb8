# Judging a test's progress by the time that its hosts may hold

## Problem

Two of four submissions were refused, mostly by tests that need holds, on a virtual machine whose hypervisor took up to half of the CPU. A fresh clone failed four such tests in one run.

We ran them with stalls made as in `tests/stack/stalls.py`, but on all CPUs at once. Stalls of about 7 ms, 8 times a second, take only 6% of the time. With them, each host was refused for late timers within seconds, and stayed so for 217 of a test's 240 s.
The agents were right: about one hold in 20 would have met a stall. So these tests demanded what the first promise forbids, and no change of the product could pass them.

## Options

| option | why not, or why |
| --- | --- |
| Shorter rests, or a governor that refuses later | More holds would pass 5 ms. The rests are promised, and they are all that bounds the overruns |
| Longer timeouts, or retries | A machine may stall for hours, and CI has 90 minutes |
| Stop the test's clock while a host may not hold | It is a longer timeout too, with no bound |
| Skip such tests if a probe finds stalls beforehand | Stalls may begin later, and the checks of safety would not run where they matter most |
| Demand some number of proofs for each counted hold | Each test would need a fitted figure, and an agent that never holds would pass |
| A metric of the time in each state | It ends with its agent, and the fault tests kill agents |
| **When the wait runs out, read each host's time from its agent's log** | Chosen. One tool serves C++, Python, Kubernetes and the demo |

## The rule

`tools/time_to_hold.py` adds up the time that each host spent resting or refused, and half of its time with shortened holds, which the agent now logs. A test that lacks its holds or proofs fails, unless that sum is over a tenth of the wait for some host.
No other reason excuses it: not a missing plan, nor silent collectors. The waits, workloads and seeds are as they were. Then the test makes its checks of safety, and CI's last lines name it as skipped in part, with the evidence.

The old demand was a proof within a whole wait of being allowed to hold, so a tenth is a little stricter than that. The tenth and the half were chosen, not measured.

## Cost

On a machine that stalls, a bug that only slows or stops proofs on real processes shows as a named skip, and not as a failure. The simulated tests of `tests/engine` still catch those in the engine.
The evidence is the agent's own, so a governor that refused a calm host would be excused too. The governor's unit tests cover that, and the audits of the wire fail on an overrun that no stall explains.

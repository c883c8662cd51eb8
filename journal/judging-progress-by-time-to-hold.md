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

## A second reading

A tester (a model) agreed that the old tests were wrong, but found the excuse too wide. Four things changed.

- The only evidence was the agent's own. Now `tools/watch_stalls.py` must also have seen a timer over 2 ms late since the agents began. That stops an agent from excusing itself on a calm machine, but one stall is enough, since one is enough for a rest.
- A killed agent's last state ran on to the end. An agent now logs those states each minute, and they end 65 s after the last line.
- A wrong verdict of `test`, or its crash, was excused as a missing proof. Both now always fail.
- A consumer's misplaced calls were called missing progress. They are now named as a known bug.

One stalled host still excuses all of a test's missing proofs, and a placebo that made no hold shows nothing. So a release needs one run that skips nothing in part.

## Second readings

Two readers (models) agreed that the old tests were wrong to demand holds of a host that must rest, and that the checks of false claims, the budget and durability still run. The first found four ways in which the excuse was too wide, and those were narrowed. The second found that these remain:

- One stalled host excuses all of a test's missing proofs, and one late timer on any CPU satisfies the separate probe.
- A command that crashes and then succeeds passes, since the tests ask again after any failure.
- A consumer's misplaced calls have no bound under stalls.

So a release needs one run with no `SKIPPED IN PART` line.

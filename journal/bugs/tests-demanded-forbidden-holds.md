# Tests demanded holds from hosts that may not hold

State: fixed

**Found by** CI, and by a run of `scripts/test` in a fresh clone, which failed four tests while the hypervisor took up to 58% of the busy CPU. `scripts/demo` proved 0 to 5 of its 21 calls there, and gave no reason. Four more tests were skipped with no word in CI's last lines.

**Cause.** Each wait for a hold or a proof ran by the wall clock, while agents rested or were refused for late timers, as promised. The agent's rig also waited for marking in tests that need only records.
The logs of those four failures were not kept, so that they had this cause is an inference from runs with made stalls.

**Fix.** [Progress is judged by the time to hold](../judging-progress-by-time-to-hold.md), and the demo prints the same evidence. `scripts/test` and `.ci/run` end by naming each test that failed or was skipped, whole or in part.

**A second cause.** With made stalls, `HoldsDrawNoRetransmissionFromClientsThatWaitForACpu` failed on one resend. A stall of 4.4 ms had stretched that reply's hold to 6.1 ms, which is past TCP's probe for a lost tail.
The audit accepted the overrun, since its own probe saw the stall, but not the resend that it drew. It now judges a resend beside a hold by `IsByStall`, as the traffic tests do. One that no measured stall explains still fails.

**Two tests with no holds.** With stalls of 30%, six of the first eight `WitnessesTest` cases were under a floor or drew too few links, and the scene of waiting servers was known to leave [a plain cache in doubt](a-starved-server-seems-to-lead.md). Doubt is the product's right answer there.
Those demands now lapse, with the evidence printed, if over 5% of a probe's timers were late. No false release and no wrongly kept rule is excused. [A consumer's misplaced calls](a-stalled-consumer-takes-a-callee-for-its-queue.md) are.

**Tests.** `TimeToHoldTest` and `SummaryTest`, in `tests/run/verdicts_test.py`.

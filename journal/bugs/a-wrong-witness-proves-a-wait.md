# A witness that is wrong for most calls still proves a wait

State: partly fixed

**Found by** argument, and listed as a known issue since 0.6.0.

**Cause.** After more than about 1.4 ms of work, the proof trusts the kernel's witness. A watchdog in another process, or links that regularly swap two requests, can make that wrong.

**Fix.** Two cases now have a check by the coin.

- If the answer's sender never slept after the reply, a hold must make the answer later. Where holds show that it doesn't, the witness no longer counts.
- A server behind a Unix socket handed its coin to its client unless holds had shown that it absorbs delays. It must now have worked without a break, or have been shown to pass delays on. So a server that sleeps until a tick hands on none.

**What is left.** Where times vary by much more than a hold, the coin can't check the witness in any useful time. Leaving all such steps unproved [kept a third of the edges](../timers-and-lateness.md#the-options), so we did not.
A padded handler's estimated gain is still about 1 until a few more holds have shown otherwise. Its lower bound is 0 meanwhile.

**Tests.** `Chains.HoldsThatMakeNoAnswerLaterRefuteAWitnessOfUnbrokenWork` and `AServerThatSleepsHandsOnNoCoinUntilDelaysAreSeenToPass`. `Chains.KnownIssueAWrongWitnessGivesAFalseEdgeWhereTimesVaryWidely` is expected to fail.

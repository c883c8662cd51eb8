# The Kubernetes lab sometimes needs over five minutes for its last call
State: open

**Found by** `kubernetes_system`, in four runs on crowded cores.

**How it showed.** In a run that passed, seven calls were proved within 88 s, and `payments` to `ledger` after 159 s.

**Cause,** by that one run's records. `ledger` is exempt, so only holds on the requests of `payments` can prove the call. Its short connections earn about eight holds a minute.
Of its 16, nine went to its replies, and seven of those came once the call to it was proved, when only its caller's tests of waiting and dependence were open.
The market ranks by taking a twentieth of the budget off for each step of value. A test of dependence loses no step, and a twentieth of eight holds would change nothing anyway.
Crowded cores make each hold tell less, so half the budget is then too little.

**Not tried.** Having an account refuse reply trials of a lower rank while a young call is open. That changes the schedule of every service, and needs the simulations to judge it.

**Test.** `KnownIssue.ACallersTestOfDependenceTakesHoldsFromAnUnprovedCall`.

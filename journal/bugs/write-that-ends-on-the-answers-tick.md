# A background write that ends on the answer's tick gives a false `depends`

State: open

**Found by** the project itself, which had conceded it.

**How it showed.** A timer sends a service's answer. A reply from D sets off a background write, which ends at the same tick, and whose callee is never held. The answer then seems to wait for D.

**Cause.** A held reply stops only the next step. The rest of the way to the answer is a trace, and the timer shows in no record.

**Fix.** None yet. Each later call of the request would have to be a step with a bet of its own, as the steps between services are.

**Test.** `KnownIssue.AWriteThatEndsOnTheAnswersTickIsNoWait`.

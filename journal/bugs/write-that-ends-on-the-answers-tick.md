# A background write that ends on the answer's tick gives a false `depends`

State: fixed

**Found by** the project itself, which had conceded it.

**How it showed.** A timer sends a service's answer. A reply from D sets off a background write, which ends at the same tick, and whose callee is never held. The answer then seems to wait for D.

**Cause.** A held reply stops only the next step. The rest of the way to the answer is a trace, and the timer shows in no record.

A later callee was trusted if it had gone unheld for five minutes, or if any request of the process had waited for it.

**Fix.** Each later call must have stopped the work under a real hold, in requests that had made the earlier call. Nothing is trusted for lack of holds. This is a guard on which trials are bet on, and not a stored step at the full threshold: a timer's answer leaves during every hold of the write, so one hold tells.
It also ends the assumption that a hold doesn't lengthen a later background call, as by a retry, since such a call carries no trace.

**Cost.** A wait is not proved if a call to an exempt or very quiet service follows it. In 36 simulations, this and the holds for handshakes took the proved dependencies from 1,097 to 1,071.

**Test.** `Analyzing.AWriteThatEndsOnTheAnswersTickIsNoWait` and `AWriteThatOnlyOtherRequestsWaitForIsNoWait`. Both were seen to fail, with statistics of 838 and 576.

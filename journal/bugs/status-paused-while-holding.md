# `status` said that experiments were paused while requests were held

State: fixed

**Found by** an independent tester of the clients (a model), who cut only the link between one controller and the leader. For 40 s, 32 of 32 answers said "experiments paused", and 40 requests were held.

**Cause.** Any failure to ask the leader was taken for having none.

**Fix.** While etcd shows a leader that this controller can't ask, the answer is that it can't tell, and each site is `unknown`. An operator's pause is still stated, since that holds whoever leads.
Refusing, so that the client asks another controller, would have left the web page of this one with no status at all.

**Test.** `Controllers.OneThatCannotAskTheLeaderDoesNotSayThatExperimentsArePaused`. In the tester's case 0 of 28 answers say "paused".

**Cost.** For the 2 s in which a dead leader's lease lasts, the answer is `unknown` too. `running` is false then, so programs should look at `running_unknown`.

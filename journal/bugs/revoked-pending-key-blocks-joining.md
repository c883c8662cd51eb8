# A host whose unanswered join was revoked could never join

State: fixed

**Found by** an independent tester of Kubernetes and the operator's tools (a model), by reading.

**How it showed.** Only in a unit test. Every later join failed with "this key is revoked".

**Cause.** `joining.key` outlasts a lost answer, and only a success removed it.

**Fix.** On that refusal the host makes a new key and asks again. The token is checked as for any new key.

**Test.** `Join.KeepsTheKeyOfAnUnansweredJoinUnlessItIsRevoked`.

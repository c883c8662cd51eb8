# After an authority is replaced, no joined host can join again

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** `join --again` was refused, since the cluster already had the host.

**Cause.** The record of a key didn't say which authority had certified it, so a dead key held the name.

**Fix.** The record has the authority's digest too. A check-in completes a record of 0.4.0.

**What failed.** Comparing the key's date with the authority's would free every name when the authority is renewed.

**Cost.** None that matters.

**Test.** `Door.ANewAuthorityFreesEachNameOnce` and `Door.ARecordWithNoAuthorityHoldsItsNameAndACheckInCompletesIt`.

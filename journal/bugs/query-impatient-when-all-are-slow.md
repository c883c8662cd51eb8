# `flows query` gave up at once if every collector was slow to list

State: fixed

**Found by** our own full checks, in which `Overload.AQueryWaitsLongerBeforeItGivesUpOnTwoMachines` failed once, after passing in every earlier run.

**Cause.** A query waits longer once two machines have been too slow. But a listing that no collector answers is an error, which ended the query before that rule was reached. The test gives the collectors no time at all,
so nearly always its first call fails and makes it patient. That time, the first call's answers won the race with its deadline.

**Fix.** An unanswered listing makes the query patient too, once.

**Tests.** `UnansweredListing.*`. The test that found it meets this path only by chance.

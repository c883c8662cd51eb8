# `test` gave `no-wait` from the old samples of a second path

State: fixed

**Found by** a tester (a model).

**How it showed.** `web` forgot its calls to `audit`, and awaited `reports`, which forgot its own too. Then `reports` began to await `audit`, while nobody asked for reports. `test web audit` said `no-wait` in about 30 s, with no new sample of that call.

**Cause.** The verdict took its time from the one path that it showed, though it rested on all of them.

**Fix.** Its time is now the oldest among the calls that first stop the delay on each path. It has none while one of those lacks its new samples, and then `test` takes no verdict.

**Cost.** If such a call is rare, `test` goes on for its ten minutes and ends unsettled, without naming that call. `why` still gives the earlier verdict, and its bound is that of the call that it names.

**Test.** `States.NoWaitIsAsOldAsTheOldestSamplesOfAnyPath`.

# A call whose two ends were adopted together was listed twice

State: fixed

**Found by** an independent tester who worked from public bug reports (a model), on real processes.

**How it showed.** A second entry with no caller made a neighbour a suspect, and `check --strict` failed.

**Cause.** The server's row from before the adoption was hidden only by the client's row of that time, which is dropped.

**Fix.** The client's row for the service hides it too.

**Cost.** None.

**Test.** `Adopted.ItsServersRowFromBeforeItHadANameIsNoSecondCall`.

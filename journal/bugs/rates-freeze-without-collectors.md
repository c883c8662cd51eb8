# While no version can be published, answers pass for current

State: open

**Found by** an independent tester of the core (a model).

**How it showed.** With two of three collectors down, a call still had its rate 194 s after it had stopped. Only `status` told of the outage. By reading, no host is listed as silent then, so `check` still calls rules kept.

**Cause.** Only the head names the rates and the silent hosts, and it doesn't move while a version is due whose number can't be reserved. Readers don't check its age.

**Why it is open.** No fix has been tried yet. The controller that serves the current map should treat every host as silent once the head is too old, which would cover any other cause of a stop too.

**Test.** `KnownIssue.AnAnswerSaysThatTheMapHasStopped`.

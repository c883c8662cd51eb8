# A script was drafted as `command: python3`

State: fixed

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** With the draft applied, a listed Python service fitted two entries, and its new calls were not proved.

**Cause.** Nothing asked whom else a worker's entry would fit.

**Fix.** No worker is drafted by an interpreter's name, or by a program that fits a server on its host.

**Cost.** A script with no unit or container must be listed by hand.

**Test.** `Discover.NoWorkerIsDraftedByACommandThatFitsOthers`.

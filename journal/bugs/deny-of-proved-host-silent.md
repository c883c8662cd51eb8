# Denying a proved caller's host got no warning

State: fixed

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** `deny host app -> ledger` left app admitted, with no `NOT DENIED`.

**Cause.** The check went from each proved caller to the lines, and asked without a host.

**Fix.** The check now goes from each line to what is admitted, so it also covers hosts inside, one of a caller's several hosts, and clients that another line allows.

**Cost.** None.

**Test.** `PerimeterTest.EveryDenialWithNoEffectIsWarnedOf`.

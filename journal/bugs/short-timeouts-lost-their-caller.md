# Connections that timed out just after a span's end lost their caller

State: fixed

**Found by** an independent tester of the changes to health and the chart (a model).

**How it showed.** With a timeout of up to a second, 2 to 11% of a caller's refusals went to a row with no caller, and its own row was often `?`.

**Cause.** The owner was counted in the span of the failure, but the refusal stayed in that of its SYN, which was not yet sealed. Readers match them within a span.

**Fix.** The same as for [translated addresses](translated-refusals-lost-their-caller.md).

**Test.** `ConnectingTest.AFailureJustBeforeItsStartIsSealedKeepsItsOwner`.

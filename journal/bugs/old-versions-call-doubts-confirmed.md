# A version from 0.3.1 prints its one-way senders as confirmed

State: fixed

**Found by** an independent tester (a model), after an upgrade of a running cluster.

**How it showed.** `map --at` printed a version that 0.3.1 had published with `"transport": "udp-one-way"` and `"doubt": "CONFIRMED"` in one entry. So did `map`, until the new controllers published a version.
A script that reads `doubt` would trust such a sender. `perimeter` rightly listed it as in doubt.

**Cause.** Those versions have no `doubt`, so the field's default is printed.

**Test.** None yet.

**Since [asking or doubting](../ask-or-doubt.md).** A version gets its doubts as it is read (`TidyEntries.AnOldVersionsOneWaySenderIsInDoubt`).

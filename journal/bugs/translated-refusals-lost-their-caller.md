# Refusals through a translated address lost their caller

State: fixed

**Found by** an independent tester of the changes to health and the chart (a model).

**How it showed.** A service called another at a virtual address, and the callee died. The caller's row was `?`, where 0.4.0 gave its ten refusals a second.

**Cause.** It came with [giving refusals their owners](refusals-had-no-owner.md). The agent counted the owner under the socket's addresses, but the refused flow has the translated ones.

**Fix.** The owner is counted once the failure has met its flow, with that record's addresses and span.

**What failed.** A test already gave the socket other addresses than its packets, but didn't look at the owner.

**Cost.** None is known. A connection whose SYN never left still has only its socket's addresses.

**Test.** `ConnectingTest.AFailureThatPacketsShowTooCountsOnceWhateverItsSocketsAddresses`. Each test of that fixture now compares the owners' counts with the flows.

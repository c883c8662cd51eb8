# Pulses let a client's holds run far ahead of its share

State: open

**Found by** the history checker of 0.3.1, run on 0.4.0.

**How it showed.** That checker counted 75 breaches: see [the outside check](../outside-check-of-0.4.0.md). Where pulses hold two requests each, a new client can get more than the four holds in a row that 0.3.1 promised. The instance's 2% is kept.

**Cause.** Pulses come by chance, so a client may owe seven of the largest. The manual was changed to allow that.

**Fix.** None yet.

**Test.** Expected to fail: `KnownIssue.PulsesRunFurtherAheadOfAClientsShareThanSingleHoldsMay`.

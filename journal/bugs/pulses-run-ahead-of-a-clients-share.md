# Pulses let a client's holds run far ahead of its share

State: fixed

**Found by** the history checker of 0.3.1, run on 0.4.0.

**How it showed.** That checker counted 75 breaches: see [the outside check](../outside-check-of-0.4.0.md). A client could get seven whole pulses in advance, where 0.3.1 promised four holds. The instance's 2% was kept.

**Cause.** We assumed that a pulse must hold all of a slot, and so gave pulses a debt of their own. Both checkers were then changed to take their limit from the largest pulse of the run that they judged.

**Fix.** The debt is deleted, and pulses spend the same credit as single trials. The checkers have 0.3.1's fixed limits again.

**A wrong guess.** We expected to show that pulses can't keep this bound, since a slot's evidence should fall with the square of the part that is held. Measured, they lose little.

| simulated, on three generated meshes | with the debt | without |
| --- | --- | --- |
| 100 services for 15 minutes: `calls`, of 1,245 | 672 | 672 |
| The same at 5 minutes | 42.0% | 41.2% |
| `waits` | 126 | 127 |
| `depends` | 300 | 294 |

No run had a false claim.

**Cost.** A busy callee with one client has only part of each slot held. On such a link the edge was still proved in each of three runs of ten minutes, but the gain's lower bound fell: from about 0.5 to 0.4 at 500 requests a second, and from 0.3 to 0 at 2,000.

**Tests.** `Account.PulsesRunNoFurtherAheadOfAClientsShareThanSingleHoldsMay`, which was the expected failure, `PulsePacketTest.OneClientGetsFourHoldsInARowAtMost`, which was seen to fail without the check of the credit, and `VerdictTest.APulseMayHoldManyClientsButExcusesNoExcessOfAny`.

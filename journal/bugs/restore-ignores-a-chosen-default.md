# `restore` loosened a false rate that had been set to the default

State: fixed

**Found by** a tester of the operator's tools (a model), as a lead, and repeated on real processes. A new cluster was given `false-rate 0.0001`, and a backup with 0.001 overrode it.

**Cause.** A rate counted as chosen only if it differed from the default.

**Fix.** The settings note that an operator has chosen it.

**Test.** `Recovery.TheDefaultFalseRateTightensABackupsOnlyIfItWasChosen`.

**Cost.** One flag in the settings. A rate that 0.3.0 stored has none, so there the default still counts as not chosen.

# A unit that turned out to hold two servers left a name on which rules were kept

State: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** After an upgrade from 0.5.0 the agent found an idle helper in the unit `orders`, which became `ordersd-8000` and `helper-4369`. A rule on `orders` was kept while the unit broke it.

**Cause.** A unit with several servers names none of them, and nothing tied their names to the unit's.

**Fix.** They are [recorded as its heirs](../recording-a-renaming.md), so the rule is unchecked, and its error names them. The rule `{unit: orders, name: orders}` makes them one service again.

**Rejected.** Leaving the unit's name with its first server would name a supervisor's programs by the order in which they start.

**Cost.** The name still changes, and the operator has to act on the error.

**Test.** `Renamed.AUnitThatTurnsOutToHoldTwoServersIsSplitIntoThem`.

# A perimeter cut declared calls, and a rule against one was kept

State: fixed

**Found by** an independent tester (a model), before declared calls were released.

**How it showed.** The catalog declared two month-end callers of `ledger`, and `blast-radius` listed both. The perimeter's rules refused them without a word, and `never: [{from: payroll, calls: ledger}]` was "kept".

**Cause.** A declared call is a leap in the graph, and perimeters and rules about calls read only direct calls.

**Fix.** A perimeter treats it as a seen call: it is listed, drafted for review, and admitted unless the perimeter is strict. A rule against it is in doubt.

**Tests.** `PerimeterTest.ADeclaredCallIsAdmittedAndListedAsASeenOneIs` and `Rules.AreInDoubtIfTheCatalogDeclaresWhatTheyForbid`.

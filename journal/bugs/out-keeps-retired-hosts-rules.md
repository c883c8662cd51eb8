# A retired host kept its old rule file

State: fixed

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** After a host's row was deleted, `perimeter --out` left its rules in the folder.

**Cause.** Retired hosts were skipped before their files were looked for.

**Fix.** Such a file now lifts the rules. A renamed host is retired too, and lifting there would open a guarded machine, so a name whose address has a new holder gets that holder's rules.

**Cost.** None.

**Test.** `PerimeterTest.ARetiredHostsFileLiftsItsRulesUnlessItWasRenamed`.

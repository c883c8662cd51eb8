# A new caller on a retired service's port passed for the old one

State: fixed

**Found by** an independent tester of the new rules for claims and answers (a model).

**How it showed.** `billing` called `vault`, and was retired. `chatbot`, another program, got its host and port, and called `vault` too. A rule with `new_since` against new callers was kept.

**Cause.** The change that lets such a rule survive a renaming took the same port on the same host for proof of the same program.

**Fix.** If the two entries' programs differ, the calls that the new one inherits are in doubt, both as caller and as callee. They don't break the rule, since a renamed service may have a renamed program.

**Cost.** A service whose name and program both change leaves the rule in doubt until its date is moved. Where neither entry names a program, the catalogs of a renaming and of a reused port are the same, and it counts as a renaming.

**Test.** `Rules.DoubtAnotherProgramOnARetiredServicesPort`.

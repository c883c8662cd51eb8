# A rule with `new_since` stopped being checked after 90 days

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** 91 days after its date, a broken rule became unchecked for good, and its alert resolved.

**Cause.** Each check reads the old version, and expiry knew nothing of rules.

**Fix.** At first the horizon stopped at the oldest version that a rule named. That was a new bug: nothing later expired, so the disks filled for as long as the rule kept its date.

Now that one version is copied behind the remnant, with its proofs, and the rest expires. The copy says when it was replaced, or else any later time would seem to name it. A rule with an age keeps all versions of that long.

**Cost.** Each review reads the chain twice while a rule has a fixed moment. Rules in a separate file hold nothing back.

**Tests.** `Retention.KeepsOnlyTheVersionsThatRulesCompareWithAndTheirProofs`, `ARulesAgeKeepsAllVersionsOfThatLongEvenBeforeTheFirstIsSoOld` and `VersionAt.RefusesATimeWhoseVersionHasExpired`. The first two fail with the fix undone.

# After a lost release was given up, `new_since` called an old caller new

State: fixed

**Found by** an independent tester of the fixes (a model).

**How it showed.** The version that was in force at a rule's time was lost and given up. A caller that it had first listed then broke the rule.

**Cause.** The chain [leads past a lost release](lost-release-cuts-off-the-past.md), so the version before it was taken. A gap in the numbers was doubted only after a restored map.

**Fix.** Any gap is doubted, and the rule is then unchecked.

**Test.** `VersionAt.IsNotExactWhereAVersionWasGivenUp`.

# A rule with `new_since` stopped being checked after 90 days

State: fixed

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** 91 days after its date, a broken rule became unchecked for good, and its alert resolved.

**Cause.** Each check reads the old version, and expiry knew nothing of rules.

**Fix.** The horizon stops at the oldest version that a rule in the catalog names. A rule whose version is gone already holds nothing back.

**Cost.** The chain of versions has no holes, so all versions since then stay, and the controllers' disks fill for as long as the rule keeps its date. Keeping only that one version would need a new format. Rules in a separate file hold nothing back.

**Test.** `KeepsTheVersionThatARuleComparesWith`, in `history_test.cc`.

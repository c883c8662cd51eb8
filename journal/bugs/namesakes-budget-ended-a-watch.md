# Lowering a budget started holds on a namesake

State: fixed

**Found by** an independent tester of the agent and of joining (a model), on real processes.

**How it showed.** After `budget NAME 1%`, the unrelated and watched NAME-adopted got 15 holds.

**Cause.** It took its namesake's budget as a precaution, and any budget was taken for permission.

**Fix.** A limit and a permission are now separate. Only a rule or a budget for that very name ends a watch.

**Cost.** A watched service that had a budget is watched again after a rule renames it.

**Test.** `Adopting.ANamesakesBudgetDoesNotEndAWatch`.

# A reader could read every flow record

State: fixed

**Found by** an independent tester of the clients (a model), who ran `flows query` with the reader's folder.

**Cause.** The collectors' check was "anyone but an agent". The test of roles tried a few chosen calls on controllers only.

**Fix.** Records are for collectors, detectors and operators. Controllers may ask only for a collector's state and its agents.

**Test.** `Controllers.EachRoleCanDoOnlyItsOwnWork` makes every call that the schemas list, as each of the seven roles, against one table. A new call is tried without anyone adding it.

**Cost.** `flows query`, `catalog discover` and `perimeter --dry-run` against a cluster need the operator's config.

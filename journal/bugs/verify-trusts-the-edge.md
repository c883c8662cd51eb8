# `verify` passes an edge with no trials, and fails an honest saved map

State: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** With a test's trials emptied and its edge's figures left out, `verify` bore the edge out at 0 against 0. And after an upgrade from 0.2.0, a map saved `--with-evidence` failed where the cluster passed.

**Cause.** The statistic was compared only with the edge's own threshold. Saving took the tests that edges name, while checking also followed `rests_on`.

**Fix.** Edge, record and trials must agree, and the threshold must be one that some allowed false rate gives. Saving and checking fetch tests with one function.

**Not done.** Comparing with the map's own false rate would fail every honest edge after an operator lowers that rate.

**Tests.** `Verifying.NoTrialsBearOutNothing`, `NoticesALoweredThresholdOrAChangedRecord` and `AMapIsSavedWithTheTestsThatItsOwnRestOn`.

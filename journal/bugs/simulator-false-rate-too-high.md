# The simulator took a false rate that a cluster refuses

State: fixed

**Found by** a reading of the code (by a model).

**How it showed.** `ripplemesh simulate --false-rate` took up to 0.5. A cluster takes up to 0.1, and `verify` refuses the thresholds of anything higher.

**Cause.** The option had a range of its own.

**Fix.** Both use the same two constants.

**Test.** `RunTest.ASimulationAllowsNoFalseRateThatAClusterRefuses`.

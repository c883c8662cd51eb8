# Unrelated programs with one name became one service

State: fixed

**Found by** a review of the manual's limits (a model), by reading.

**How it showed.** Two joined hosts each had an `app.service`, with different commands and ports. They were adopted as one service, which got the edges of both. So were a Deployment and a CronJob of one name.

**Cause.** The name was the only identity across hosts and kinds.

**Fix.** A server whose command is none of its namesakes', versions aside, is named `NAME-COMMAND`. If one runs an interpreter, their ports must differ too. Its footprint keeps either name, so a later change renames nothing, and neither does the upgrade. A Job or a CronJob beside a server of its name has its kind after its own.

**Cost.** Two programs with one unit and one command, or Jobs that differ only in a final number, look exactly like one service's instances or runs, and still merge. So do callers with no port, whose command varies.

**Test.** `OneUnitName.UnrelatedProgramsAreTwoServicesForGood` and `EstateTest.ACronJobIsApartFromADeploymentOfItsNameWhicheverCameFirst`. They failed before the fix.

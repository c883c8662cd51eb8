# An exempt pod was held while it started again in a new sandbox

State: fixed

**Found by** an independent tester of Kubernetes (a model).

**How it showed.** Its sandbox died, and it ran a long `postStart` hook at a new address. After 20 s its calls were held.

**Cause.** The API shows the old address until the hook ends, so the pod didn't count as one whose address is untold.

**Fix.** When `PodReadyToStartContainers` turns false on a pod that will run again, its lease ends, and one with no address begins.

**Cost.** The next address counts from the loss of the last sandbox.

**Test.** `EstateTest.APodWhoseSandboxHasDiedHasNoAddressUntilItTellsItsNext`. It failed before the fix.

# A listed service's second port was drafted as another service

State: fixed

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** With the draft applied, the process fitted two services, so its new calls were not proved and `check` missed a broken rule.

**Cause.** Only a container was asked whether it was listed already.

**Fix.** A listed process's other ports go to its service if they were called, and are left out if not. Leaving all out would have kept a called port from ever being drafted.

**Cost.** None.

**Test.** `Discover.AListedProcessKeepsItsOtherPorts`.

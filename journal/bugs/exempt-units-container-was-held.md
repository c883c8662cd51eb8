# An exempt unit was held if it ran its program in a container

State: fixed

**Found by** an independent tester who worked from public bug reports (a model), on real processes.

**How it showed.** A program in `vault.service/libpod-payload-ID` was held, though `vault` was exempt.

**Cause.** An owner had one name for its place, the nearest, and rules saw only that and one command.

**Fix.** A container keeps the unit around it. Surveys also report all enclosing units, all processes that have used the network and all listening ports, and an exemption fits by any of them.

**Cost.** A listed `unit` now also names the containers within it. The kernel reports only four levels of cgroups.

**Test.** `PlaceOf.FindsTheUnitsAroundAContainer` and `Surveying.AUnitHasTheTracesOfAllItsProcesses`.

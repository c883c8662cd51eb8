# The upgrade from 0.4.0 dropped an exemption by command

State: fixed

**Found by** an independent tester of the changes to limits and keys (a model).

**How it showed.** A rule exempted a server by its command. After the controllers were upgraded, its calls were held until its agent next reported. No release had this bug.

**Cause.** The leader works limits out from [footprints](../limits-follow-programs.md), and makes them from leases where 0.4.0 saved none. A server's lease has no command, and an unknown command was taken for one that fits no rule.

**Fix.** A service that the leases call exempt stays so while its footprint has no command, its program is unreported, and some exemption may fit it.

**What was rejected.** Writing the rules' commands into the footprint would be simpler. But footprints only grow, so a wrong guess would stay for good.

**Cost.** Until such a program is reported, removing its rule lifts nothing if another exemption may fit it.

**Test.** `Adopting.AnExemptionWithNoFootprintStandsUntilItsProgramIsReported`.

# One controller's fast clock dated a catalog in the future

State: fixed

**Found by** an independent tester of the core (a model). `catalog apply` went through a controller whose clock was an hour fast, and gave a port to another service. For that hour, calls that a restarted detector
read went to the port's old service. So the new one's perimeter blocked its client, and the old one's admitted it. `flows query --names` named no service.

**Cause.** The fix that names records by the catalog of their own time made a catalog's date matter, and that date came from one machine's clock. A version's time did too, though the leader already had a vote of clocks.

**Fix.** The controller that applies a catalog goes by [a vote with the collectors](head-dated-by-one-clock.md). A version is dated by the leader's vote.

**Tests.** `Controllers.AControllerWhoseClockIsFastDatesNoCatalogInTheFuture` and `Sharding.AVersionIsDatedByMostMachinesClocks`. A first test set the collectors ahead, and failed with the fix in place:
they were all on one machine, and a tie between two machines goes to the earlier time.

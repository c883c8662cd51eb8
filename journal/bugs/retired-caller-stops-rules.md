# A retired caller stopped its callees' rules from being written

State: fixed

**Found by** an independent tester of perimeters (a model). After `catalog apply --retire`, every rule format and the dry run exited with 1 for a day, and asked for `--catalog FILE`. The documented redirect left an empty rule file.

**Cause.** The map keeps a retired service's edges until a test removes them. The questions took its name for a service that the catalog had never had.

**Fix.** The graph knows retired names. Their edges open nothing and get a warning, and their recorded calls count as their host's. A reviewed line that
names a retired service or host would have stopped the command in the same way, and is skipped with a warning. `diff` lists the service as gone.

**Test.** `PerimeterTest.ARetiredServiceOrHostOpensNothingAndStopsNothing`.

**Cost.** A renamed caller is not admitted by its old edge, so strict rules need a line for it until it is proved again.

# With several shards, a busy unlisted server contradicts no dedication

State: fixed

**Found by** a review of the code (a model).

**How it showed.** In a unit test whose service and host lie in different shards, only the host's shard gets the rows of a busy unlisted port.

**Cause.** The guard ran in the service's shard. Its tests used one shard.

**Fix.** Every shard gets all flows of a dedicated host. [Each scene of the mapper now runs in one shard and in three](../what-a-dedication-must-know.md).

**Test.** `DeclaredCall.GoesIfAnUnlistedPortIsBusy`, through the comparison in `EstateTest::Pass`.

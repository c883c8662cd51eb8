# After a restore, records from before the last `catalog apply` had no names

State: fixed

**Found by** an independent tester of the operator's tools (a model). `flows query --service` failed, and `--names` left 3,886 of 5,961 records unnamed, though no catalog was lost.

**Cause.** A restore always raised the catalog's version, and readers take a skipped version for a catalog that no map had.

**Fix.** A catalog that the restore leaves as it was keeps its version. Detectors and shards take the catalog anew with each term anyway.

**Test.** `Recovery.ACatalogThatARestoreLeavesAsItWasKeepsItsVersion`.

**A second case**, from another such tester: if the last catalog was lost, the backup's must get a higher version, and 627 of 1,178 records lost their names. A catalog that a restore renumbers now keeps the version that it was applied as,
and readers go by that (`Recovery.ACatalogThatARestoreRenumbersStillFollowsTheOneThatItReplaced`, `CatalogHistory.GivesEachTimeItsOwnCatalogOrNone`). Taking the number from the first map that had the catalog would fail for a backup made before that map.

**Limit.** Records from the time of a lost catalog get the names of the one before it.

**Cost.** One comparison of two catalogs in each restore. None in recall or availability. A renumbered catalog has one more field, `applied_as`.

# After a restore, records from before the last `catalog apply` had no names

State: fixed

**Found by** an independent tester of the operator's tools (a model). `flows query --service` failed, and `--names` left 3,886 of 5,961 records unnamed, though no catalog was lost.

**Cause.** A restore always raised the catalog's version, and readers take a skipped version for a catalog that no map had.

**Fix.** A catalog that the restore leaves as it was keeps its version. Detectors and shards take the catalog anew with each term anyway.

**Test.** `Recovery.ACatalogThatARestoreLeavesAsItWasKeepsItsVersion`.

**Limit.** If the restore does change the catalog, or the last one was lost, `--catalog FILE` is still needed for the time just before the apply.

**Cost.** One comparison of two catalogs in each restore. None in recall, availability or format.

# After the namespace was deleted, a new install never started
State: fixed

**Found by** an independent tester of Kubernetes (a model).

**How it showed.** Helm reported success, and all servers stayed Pending beside their Released volumes.

**Cause.** A retained volume keeps the UID of its deleted claim, and binds to no other. The hook took a volume that exists for one that is usable.

**Fix.** The hook finds the servers' volumes by their claims' names, and clears a UID that no claim has. That also serves another namespace, and a storage class. An uninstall sets a class's
volumes to `Retain`, since most classes would delete them with the namespace, and `servers.deleteData` gives them back to the class's policy.

**Since then** an install [keeps a class's volumes too](namespace-takes-volumes.md).

**Cost.** With a storage class, the hooks now need rights on PersistentVolumes too, and the disks outlast their claims.

**Tests.** `HooksTest.FoldersOutlastTheNamespace`, `SoDoAStorageClassesVolumesUntilTheyAreToBeDeleted` and `AReleaseTakesAnothersVolumesOnlyOnceTheyAreUnclaimed`.

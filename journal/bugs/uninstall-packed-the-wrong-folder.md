# An uninstall packed an empty folder, and the next install erased the real one
State: fixed

**Found by** an independent tester of Kubernetes (a model).

**How it showed.** The chart was installed with its own `servers.nodeFolder`, and upgraded without repeating it, so Helm went back to the default. After an uninstall and the first
command again, all 891 records and an exemption were gone, and the map's version went back. Every command had succeeded.

**Cause.** The hooks took the present values for a description of the data. The packer made the default folder and packed nothing, and the unpacker emptied the real one first.

**Fix.** The packer is deleted, and an uninstall leaves the folders and their PersistentVolumes. Those say where the data is, and the value only places new servers.
`servers.deleteData` had the same mistake, and now goes by the volumes too.

Packs of 0.4.0 are still read. Unpacking only adds the files that a folder lacks, each by a rename, so it also completes a folder that was half swept. A folder with any other data is
refused. An empty pack leaves a folder with data as it is, and is refused for an empty folder, since the data is then probably elsewhere. Volumes are made only after that, or a wrong
folder would be remembered.

**Rejected.** Skipping any folder that has data: a half-swept one would pass for whole. Refusing a changed `servers.nodeFolder`: it is harmless once nothing goes by it.

**Cost.** A trial leaves three folders unless it sets `servers.deleteData`.

**Tests.** `HooksTest.TheDataIsTakenUpWhateverTheFoldersValue`, `TheOrderToDeleteActsOnTheVolumesFoldersAlone`, `PacksTest.*` and the seeded `Sequences`. On the lab, both whole and empty
packs of the real 0.4.0 came back with every record.

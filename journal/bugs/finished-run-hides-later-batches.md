# A peer's word that a run was finished hid flows that it had never seen
State: fixed

**Found by** an independent tester (a model), in [the new path of exports](../exports-are-stored-first.md).

**How it showed.** A collector reached no peer for 4 s, crashed, and returned after 45 s. The flows of those seconds were on its disk, but were never judged, and were not counted.

**Cause.** A peer had finished the run meanwhile, and its note said that all was judged, where it could only know that all it had found was. We had seen this case while designing, and wrongly took it for a moment's race. It is a whole span wide.

**Fix.** A finisher's note has a hash of the names of the batches that it judged. Whoever finds other batches judges the run again. A collector also finishes no run while its own disk is out of its reach.

**Test.** `Keeping.BatchesThatTurnUpAfterTheirRunWasFinishedAreJudgedToo`.

# `restore` replaced a live map that had no proved edge, without `--replace`

State: fixed

**Found by** a reading of the code (a model), and repeated on real processes: a new cluster had seen a client, and the backup of another cluster took its place.

**Cause.** The guard counted only edges. Perimeters are drawn from calls that are only seen, and a paused or exempt estate has no others.

**Fix.** It also counts calls that are seen, unresolved or removed.

**Test.** `Recovery.ABackupDoesNotReplaceAMapWhoseCallsAreOnlySeen`.

**Cost.** After the loss of every server, a new cluster whose agents run needs `--replace` within seconds, and no longer only from its first edge.

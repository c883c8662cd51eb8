# A renamed service was ranked and needed under both names

State: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** 150 s after rules had renamed two of three services, `critical` counted five, and `dependencies` gave both old names as inferred.

**Cause.** The map's traces left out only retired services, and an old name was retired after eight days.

**Fix.** The mapper and the questions treat a [replaced name](../recording-a-renaming.md) as a retired one. A new leader also records the renamings that 0.6.0 made, as soon as the heir is reported.

**Cost.** None was found.

**Test.** `Adopted.AndThenRenamedItsCallsTakeTheNewName` and `Renamed.WhatRelease060RenamedGetsItsHeir`.

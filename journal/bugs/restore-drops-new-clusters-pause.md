# `restore` dropped a new cluster's pause and exemption

State: fixed

**Found by** an independent tester of the operator's tools (a model). The case was rebuilt from the finder's summary, on real processes.

**How it showed.** Every server lost its disk but one collector, which was off. The cluster began anew, and confirmed a pause and an exemption. The collector came back, and after `restore` both were gone without a word.

**Cause.** Settings of different origins were ordered by revision, and a restore saw only the higher. Their revisions have nothing to do with each other.

**Fix.** `restore` and `start-afresh` take both. Those of the map's own cluster go first, and the others can only tighten them and add to the catalog.

**Rejected.** Treating two origins as a fork everywhere. Their catalogs' IDs differ, and collectors need some order to take a restored cluster's settings.

**Test.** `Recovery.WhatWasSetOnANewClusterAndOnTheLostOneIsKept`.

**Cost.** None measured.

**Limit.** If the new cluster's revision is the higher, the returning collector takes its settings in place of its own. `restore` then says that no server remembered the lost cluster's.

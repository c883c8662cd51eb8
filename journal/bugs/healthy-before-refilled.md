# An empty collector said that it was healthy

State: fixed

**Found by** two independent testers (models), of the core and of clients' histories. They followed the runbook: replace one collector's machine, wait for its `/healthz`, go on to the next.
Each empty collector said `ok` within 0.2 s. After the third, 0 of 5,042 acknowledged records were left. No fault was needed.

**Cause.** Health meant that the process took writes. That it was still being refilled showed only in a gauge and in `status`.

**Fix.** Healthy means that any one machine may be taken away. That takes two things: every peer has copied again what this collector may have lost, and this collector has done the same for its peers as they are at present.
The first alone was our first idea. It covers replacing, but not removing: the survivors of a removed collector lost nothing themselves, and would have said `ok` during the 30 s before they count it as gone.

Adding or moving a collector would then have hung the runbook, since peers with the old config never name the newcomer. So a peer that has finished a pass without it counts as relying on it for nothing.

**Tests.** `Restoring.ReplacingEachDiskAsSoonAsTheLastIsHealthyLosesNothing` and `NoneIsHealthyUntilALostPeersCopiesAreMadeAgain`. The testers' cases kept 4,912 of 4,912 and 1,550 of 1,550 records.
Removing, moving, adding and removing collectors in turn, each with its disk lost and waiting only for `/healthz`, and then losing one more, kept 200 of 200. The steps took 34, 34, 5 and 33 s.

**Cost.** When one collector dies, all of its site's others answer 503 for 30 s plus the time to copy. A rolling restart waits at each step for a comparison of every stored minute.

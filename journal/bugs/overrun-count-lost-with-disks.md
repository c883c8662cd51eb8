# `status` forgets an overrun when collectors' disks are replaced in turn

State: fixed

**Found by** the outside check (by a model), in one run.

**How it showed.** A host overran once, and its agent was later restarted. Each collector of its site then got an empty disk, with the cluster healthy in between. The count fell from 1 to 0.

**Cause,** by reading. Collectors learn of overruns only from agents, and a refilled one gets no copy from its peers.

**Fix.** A collector takes in its peers' logs until it has caught up, and then once a minute. A copy keeps the time at which the agent was heard, so it still expires after a day.

**Cost.** One more call to each peer a minute.

**Test.** `Agents.OverrunsOutliveTheReplacementOfEachDiskInTurn`. It failed before the fix.

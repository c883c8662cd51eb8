# Flow records gave a false `depends` beside traffic that they don't time

State: fixed

**Found by** the project itself, which had conceded it.

**How it showed.** A client keeps its connection to A open until an unlisted neighbour of A has answered, and the neighbour waits for D. In a second case, a rare call to D has more replies than usual, so an early one is held.
D's work then gets ahead of A at a queue that A reaches over a pool. Both have the same timed records as a true wait.

**Cause.** A connection's end stands for the answer, and the trace took the timed connections for all of the host's traffic. In both cases the hold travels by a way that is only counted. If A's call to the queue is timed, it is seen to leave during the hold, and the bet loses.

**Fix.** Under flow records, nothing is bet in a span in which the host has untimed traffic, other than from the service's own clients.
The first form of this passed every simulation and proved nothing with real softflowd, which also exports the agent's connection to a controller. Ripplemap's usual ports are now left out.

**Cost.** A host that always has a pool, or a log shipper's connection, proves nothing from flow records. On four generated meshes with a tenth of their links pooled, 6 dependencies were proved where 28 had been. On eight meshes of small scenes, 124 were where 125 had been.

**Test.** `Analyzing.FlowRecordsProveNoWaitBesideTrafficThatTheyDoNotTime`, which was seen to fail. Neither scene was run on real processes.

**Since then,** flow records [prove no `depends`](flows-give-an-unawaited-call-a-dependency.md), so this fix and its test are deleted.

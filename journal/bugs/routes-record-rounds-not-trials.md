# A route's test record holds rounds, not trials

State: open

**Found by** a reading of the promises against the design.

**How it shows.** For a call that was attributed along a route, `verify` computes the statistic from 64 made-up shams for each round and a mark for each stay. The arithmetic is checked, but not the step from coins to rounds.

**Cause.** A round is paid when every leg has saved up a mark's worth of odds, and a leg that is ahead waits. That depends on the order of the spans, so no tally of coins gives it.

**Weighed, not built.** A tally for each leg, with the least of their statistics, is unsound: the leg that passes to another program may differ from run to run. Storing each span's odds for each leg would work, but a proof takes thousands of spans, and needs a new kind of evidence.
Deleting routes would cost recall that is sound.

**Test.** `KnownIssueOfRoutes.ARoutesTallyHasTheOddsOfItsTrials`.

# A route's test record holds rounds, not trials

State: fixed

**Found by** a reading of the promises against the design.

**How it showed.** For a call that was attributed along a route, `verify` computes the statistic from 64 made-up shams for each round and a mark for each stay. The arithmetic is checked, but not the step from coins to rounds.

**Cause.** A round is paid when every leg has saved up a mark's worth of odds, and a leg that is ahead waits. That depends on the order of the spans, so no tally of coins gives it.

**Weighed, not built.** A tally for each leg, with the least of their statistics, is unsound: the leg that passes to another program may differ from run to run. Storing each span's odds for each leg would work, but a proof takes thousands of spans, and needs a new kind of evidence.

**Fix.** Routes are deleted. They also counted outputs at every lag, so they were unsound beside [a neighbour in step](neighbour-in-step-behind-a-lock.md). The ledger ignores the routes that a detector of 0.3.0 still reports, and stored calls that were attributed are tested again.

**Cost.** On `generate --services 120 --hosts 45 --rate 30000 --seed 5101`, due / all calls at 15 minutes fell from 42.8 / 26.2% to 38.5 / 23.4% with `requests`. With the default sensor they went from 86.0 / 60.5% to 86.3 / 61.7%, which is within chance.

**Tests.** `HostRacesTest.EveryTallyHasTheOddsOfItsTrials` and `Mapping.AnOldDetectorsRoutesAndWaitsProveNothing`.

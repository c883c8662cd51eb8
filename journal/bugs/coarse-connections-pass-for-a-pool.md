# Short connections with coarse times passed for an idle pool
State: fixed

**Found by** an independent tester (a model), with softflowd's NetFlow v9.

**How it showed.** 37 short connections a second were listed as `pooled`, with 200 open and no call in the last minute.

**Cause.** One mark meant two things. A piece whose starts could not time a hold kept no starts, and the only other record was that of an open connection. The same befell a router's host with two services, and any span with one connection that only its server's direction showed.

**Fix.** Each connection is stored as one, and a piece with coarse starts says so. The map then has `tcp` at 36 a second, with none open.

NetFlow's header has whole seconds, so each message's times were early by another part of a second, and a connection's two directions could be a second apart. While they were only counted that did no harm. Now each stream keeps one time of boot, which it moves only as far as a header demands.

**A wrong guess.** We first deleted the meter of clocks too, since a wrong clock can't bias a test. Two older scripts then failed: `flows query` printed starts to the microsecond, in complete spans, that were up to a second off. The meter is back, and such connections are listed only with `--all`, marked `coarse`.

A second tester (a model) then found the same answer with a fine clock. softflowd's timer cuts about one short connection in 400 in two, the second part was stored as an open connection, and one of those makes the map's row a pool. A later part now counts as open only in a span that lacks its start (`Assembly.AShortConnectionThatItsExporterCutsInTwoIsNotOpen`).

**What is left.** A router can't tell which host answered at a shared address. Such a connection is still stored as open, at each of them, since a start at each would multiply the rate.

**Tests.** `Assembly.ShortConnectionsByNetflow9AreNoPool`, `ConnectionsAreConnectionsWhateverTheClocksResolution`, `AConnectionSeenOnlyFromItsServerIsAConnection`, `ARouterAloneListsTheConnectionsOfAHostWithNeighbours`, `FlowLines.ACoarseStartDoesNotPassForAFineOne`.

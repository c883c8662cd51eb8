# A short connection is assumed to carry one call

State: fixed

**Found by** a reading of the design's assumptions, and then shown on real processes.

**How it showed.** With the `connections` sensor, front keeps its connection to a local proxy for 0.4 s, and sends about twenty calls on it. 0.3.0 published "front calls back", which only the proxy does, and no true edge.

**Cause.** Only connections of a second or more were open doors. A shorter one was a door at its start alone.

**Fix.** A race is bet on only if ordinary traffic shows, by three standard errors, that the outputs also follow requests while no connection is open that could carry the mark to a neighbour. A call that travels on a kept connection never does.

**Tests.** `HostRacesTest.AConnectionThatIsKeptForHalfASecondIsNotTakenForOneCall` and `DoorsTest.AShortConnectionLetsAMarkInOnlyAtItsStartUnlessItIsUsedAgain`.

**Cost.** Large, on busy hosts with several services, where some connection is always open. On `generate --services 120 --hosts 45 --rate 30000 --seed 5102 --pooling 0`, due / all calls at 15 minutes fell from 48.7 / 24.2% to 37.6 / 18.9%.

**The same mistake for replies,** found by an independent tester of the exports (a model). With softflowd and a local pool whose connections last up to 0.1 s, `front calls back` was proved in 100 s from held replies: the proxy passed each on,
unseen, long before its connection ended. [Mending reused ports](reused-local-port-passes-for-a-pool.md) had let more such spans be tested. Ending a reply's race while a neighbour has a local client's connection open took seed 5102 from 29.3 / 14.7% to 27.0 / 13.6%.

**And for other hosts,** found by reading and then shown with softflowd. A remote user asks front, then asks proxy over a pool whose connections last up to 0.1 s, and only then closes its connection to front. The map got `front calls back`.
A brief connection to another host was assumed to carry nothing between its start and its end. Now [replies prove no call](blocked-worker-gets-neighbours-call.md), a remote client may have its answer at once, and the host's open calls and pools may bring a mark back.
Test: `HostRacesTest.AConnectionToAnotherHostMayBringAMarkBackBeforeItEnds`. [The measurements](../measuring-0.3.1.md#what-the-last-fixes-of-false-claims-cost) have its cost.

**Tried.** Ending each race at any open connection gave 32.7%. Checking it on ordinary traffic instead gave 35.4%, and eight times the sample while in doubt 37.6%. A lower limit than one second would only move the case.
Exports count packets, which could show that a connection carried one call, but the records don't keep that.

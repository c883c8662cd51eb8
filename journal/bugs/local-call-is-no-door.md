# With exports, a call to a neighbour is missed as a door

State: fixed

**Found by** an independent tester of inputs (a model). It had shown before, in 2 of 11 runs, and been put down to routes.

**How it showed.** With the guide's own softflowd set-up, front calls proxy on its host, and proxy calls back. The map said that front calls back, in 4 of 4 runs, and in 2 of 3 of mine. The agent's own records never gave it.

**Cause.** A local connection is one record with two ends. If the injector had flipped a coin for it, its inbound end took the injector's stamp, and its outbound end kept the exporter's. The exporter's is about 20 µs later for a sham,
and a whole hold later for a mark. A race opens a door only for a request that comes *after* the mark could have left, so the request to proxy came too early to count. That hid the door on every connection with a trial: 1,363 of 6,738 in one run,
far above the margin of 1 in 32.

**The wrong guess** had been that the exporter drops a few records. It dropped none: all 6,738 requests had their three records, in order. Turning routes off only slowed the false proof.

**Fix.** A call to a service of the same owner or host is a door by its own record. That covers a call to a shared address too, which may have no inbound record. Restamping the outbound end instead would have broken the detection of the exporter's tick.

**Test.** `HostRacesTest.ALocalCallIsADoorThoughItsOtherEndIsStampedEarlierOrMissing`.

**Cost.** None in the simulator, whose two ends agree.

# Hosts that recorded only connections held replies that no test could read

State: fixed

**Found by** a review of the design (a model), from reading.

**Cause.** A trial on such a host was named by its client's port. A caller with owners names its replies by sequence number, and a caller without owners runs no test, so nothing ever matched. The planner never looked at a host's sensor.
The holds had served tests on flow records, which were [withdrawn](../depends-from-flows.md).

**Fix.** The planner gives such a host no rules, which also stops an agent of 0.5.0, and the kernel holds nothing where it records no messages. The holds on SYNs, the guess at a connection's last reply,
the joining of lone trials to exports, the exporter's clock lead and the wait for an injector's piece are deleted. Old batches still open, and their trials are ignored.
`inject_only` now stands for `sensor: connections`, with a warning. Refusing it would have stopped agents in an upgrade, and taking it for the default would have begun holds that nobody had asked for.

**Kept.** The allowance for coarse clocks and the 90 s for exporters' reports. An agent's clock can be coarse too, and exported hosts still report late.

**Tests.** `Planning.AHostThatRecordsOnlyConnectionsIsAskedForNoHold`, `ConnectionPacketTest.NothingIsATrialWhateverThePlan`, `AgentProcessTest.WithTheObsoleteInjectOnlyItSaysSoRecordsConnectionsAndHoldsNothing`.

# A program that changed its name, unit or port lost its exemption

State: fixed

**Found by** an independent tester of the agent and of joining (a model), on real processes.

**How it showed.** A first call to a lower port turned the exempt ledger-9000 into ledger-8081, which got 23 holds. It was already known that a rule stops fitting when its unit or port changes.

**Cause.** A budget was passed on only under the same program ID, which was the name. Rules were matched only against the present survey.

**Fix.** A server keeps its name while it has that port. Limits are worked out from [footprints](../limits-follow-programs.md), so they also outlast an agent's restart, a new unit, a new port and a new command.

**Cost.** An unrelated program that takes a stopped exempt one's port is exempt until it gets a budget of its own.

**Test.** `Drifting.OnlyAnOperatorWidensWhatMayBeHeld` runs 40 seeded histories. Also `Surveying.ALowerPortDoesNotRenameAServer`.

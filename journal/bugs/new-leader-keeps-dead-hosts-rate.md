# A new leader gave a dead host's old rate for another minute

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** A host and the controller died together. A minute after the controller had come back, the host's calls still had their rate.

**Cause.** A host is drawn again when its state changes. A new leader took the silent state for the first, and kept the map that the old one had drawn.

**Fix.** Each host that was ever heard begins as current, so a silent one is drawn at once.

**Cost.** After a long time without a leader, the first version draws most sections, and has the hosts as silent until their reports are read.

**Test.** `Sections.AHostThatFellSilentBetweenLeadersIsDrawnAtOnce`.

# During an upgrade, `health` counts no connection that times out

State: open

**Found by** an independent tester of the fixes (a model).

**How it showed.** With new servers, an agent of 0.4.0 and a callee that drops every SYN, the edge had no requests and no refusals, for a true five a second.

**Cause,** by reading. That agent leaves such a flow refused and still open, and writes no later `failure`. `HasFailed` takes it for one that is still opening, whichever release wrote it.

**Fix.** None has been tried.

**Test.** None.

# An exempt Python, Java or Node server was held after it moved to another port

State: partly fixed

**Found by** an independent tester of the core (a model).

**How it showed.** An exempt `python3` server with no unit was restarted on the next port, and had 99 holds in 150 s.

**Cause.** An interpreter's name says too little to pass a limit on, and footprints lacked the script. So "we can't tell" passed for "it is another program".

**Fix.** Agents report the script of each server, and of each unit's main process, and footprints keep it. It counts like a command. Where the unit and the container are the same, or there are none, an unknown script may be any. The tester's scene then had no hold.

**Cost.** An agent of 0.4.0 reports no script. On its host, a later server with an exempt one's interpreter and no unit is exempt too, until it gets a budget.

**What is left.** In another unit or container, the same script takes the limit only once the old one has stopped. Unrelated containers often all run an `app.jar` or a `server.js`, and their surveys are the same as a new version's. Sparing those at once would let one exemption stop the tests of all. A rule such as `unit: "pay-*"` covers both versions.

**What the fix missed,** by an independent tester of it (a model). The report had the script's first argument too, so `ledger.py green` was not `ledger.py blue`. It now has the script alone. Only the tester's script tests that.

**Tests.** `Adopting.AnExemptScriptIsKnownOnAnotherPortUnlessItIsSeenToBeAnother` and `Surveying.EachOfAnInterpretersServersHasItsOwnScript` were seen to fail without the fix. `Adopting.KnownIssueAnExemptScriptsNewUnitIsHeldUntilTheOldOneStops` is expected to fail.

# An exempt Python, Java or Node server was held after it moved to another port

State: fixed

**Found by** an independent tester of the core (a model).

**How it showed.** An exempt `python3` server with no unit was restarted on the next port, and had 99 holds in 150 s.

**Cause.** An interpreter's name says too little to pass a limit on, and footprints lacked the script. So "we can't tell" passed for "it is another program".

**Fix.** Agents report the script of each server, and of each unit's main process, and footprints keep it. It counts like a command. Where the unit and the container are the same, or there are none, an unknown script may be any. The tester's scene then had no hold.

**Cost.** An agent of 0.4.0 reports no script. On its host, a later server with an exempt one's interpreter and no unit is exempt too, until it gets a budget.

**In another unit or container,** the same script at first took the limit only once the old one had stopped, since unrelated containers often all run an `app.jar`. But a new version has the same survey, and the strictest limit must win.
It now takes the limit at once, like a compiled program. The cost is that an unrelated `app.jar` that starts later on that host is exempt too, until it gets a budget or a rule allows its very unit, container or port.

**What the fix missed,** by an independent tester of it (a model). The report had the script's first argument too, so `ledger.py green` was not `ledger.py blue`. It now has the script alone.

**What that missed,** by another. `python3 -m ledger --config blue.py` was known only as `blue.py`, so with `green.py` it had 64 holds in 100 s. One guess at the script passed for knowledge. The report now has [both words that may be it](option-taken-for-the-script.md), and a limit follows either. Stopping at a module would have made one workload of all the programs that `-m streamlit` runs. The cost is that such programs share a limit when they start later on the same host, until they get a budget.

**Tests.** `Adopting.AnExemptScriptIsKnownOnAnotherPortUnlessItIsSeenToBeAnother`, `Adopting.AnExemptScriptsNewUnitIsExemptAtOnceUnlessItCameWithItOrARuleNamesIt`, `Surveying.EachOfAnInterpretersServersHasItsOwnScript`, `Workload.ALimitFollowsEachWordThatMayBeTheScript` and `OwnersTest.AServersTracesHaveItsScriptWithoutTheNextWord` were seen to fail without their fixes.

# A joined agent went on dialling collectors that had been removed

State: fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** A host was off while its site's collectors were replaced. After its boot none of its calls was stored, until a second restart, which dropped them.

**Cause.** The agent took its collectors once, from the list that its last run had saved. It saved newer lists from the controllers, but didn't use them.

**Fix.** The running agent follows each new list, and keeps its unacknowledged batches. It ignores an empty list, which a controller with an old config may give.

**A regression, mended.** A tester (a model) booted a controller that had missed the replacement of all of a site's collectors, and an agent left the working ones for its list. Lists have no order. So where a list shares no collector with the last, the agent now uses both, and passes over those that don't answer.

**Test.** `JoiningTest.test_a_joined_agent_follows_its_collectors_without_a_restart`, `UplinkTest.TakesWhatIsUnacknowledgedToItsNewCollectors` and `JoinedAgent.IsToldOnceOfNewCollectors`.
